# Exporting a plain tree

## Options

| Option | Verdict |
|---|---|
| Update in place, `InRelease` last, as rsync does | Not atomic for clients without by-hash. |
| A symbolic link to one tree for each generation | The directory is no longer plain for rsync and `find`, and each generation creates every link again. |
| **Two trees of hard links, swapped by `renameat2(RENAME_EXCHANGE)`** | Built. It needs a writable parent on the store's mount, and hard links need that mount anyway. |

Each update compares the whole spare tree with the catalog instead of applying a delta. One
code path thus handles a new generation, a crash in mid-update, a withdrawal, an eviction and a repaired file.
The former tree is updated right after the swap, because its links would keep withdrawn bytes on disk.

The export precedes the catalog's commit, so it is in place when `status` shows the generation.
After a crash between the two, a marker with the tree's generation prevents a step backward.

## Measurement

With 60,000 packages and 2% replaced, the time from the acknowledgement until the replica reported the
generation was 12, 15 and 28 s, download and both tree updates included. The data was on tmpfs, and the 32-core
host had a load average of several hundred, so these are upper bounds. The cost is linear
in the archive, not in the change. At four publishes a day, a delta path was not worth a second mechanism.
