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

## Making the comparison cheaper

`pkgswarm-bench commands` showed that this was the slowest operation that repeats with each publish. The
comparison acquired every blob, which also set its access time, and used one core. It now uses two `stat`
calls for an unchanged file, on all cores, and reads directories in parallel. A record of the tree in
memory was considered and not built: it would need its own recovery after a crash or a repair.

The same benchmark counted 3.8 bytes from the origin for each byte of new packages. The replica looked
`Packages` up by key, found its by-hash alias, which has no patches, and downloaded it uncompressed.
The test with twelve replicas had missed this, because its index is tiny.

| 60,000 packages, 2 GB, one replica, slowest update of a run | Seconds | Copies of the packages and `Packages.gz`, seed 2 |
|---|---|---|
| Before | 10.5, 22.0, 12.2 | 2.10 |
| Parallel comparison | 4.9 | |
| That, and `Packages` rebuilt from a patch | 4.7, 5.5 | 1.37 |

Seed 1 still gives 1.58 copies. These packages average 33 kB, so the compressed copy of `Packages` and the
snapshots, which a replica also stores, are a large share of a publish.

`verify` with four workers took 4.3 and 5.6 s instead of 6.7 to 7.7 s. `import` and a replica's first
generation are slower still, but run once, and were left as they are.

## Empty replicas and the origin's limit on repeated copies

Twelve empty replicas became slower with 935063e, which limits the origin to 9/8 unrequested copies of a blob.
The benchmark's earlier `get` peer had received one copy of some files and left. The replicas got the
remaining eighth, and then waited for their fallback deadline. That deadline restarts with any progress, so the files finished one by one.

`pkgswarm-bench commands --packages 2000 --size 300MB --replicas 12 --updates 1` on 12 overloaded cores. Only the two sides of one row are comparable.

| Change | Without it, seconds | With it, seconds |
|---|---|---|
| 935063e; seeds 1 and 2 | 18, 16 | 48, 70 |
| No limit; seed 1. The origin sent 1.67 copies, above the allowed 1.5. | 108 | 55 |
| Limit only the pieces that were sent before. A wrong guess: all had been. | 99, 73 | 76, 62 |
| Do not count the copy of a lone downloader; seeds 1 to 3 | 42, 51, 31 | 19, 15, 17 |

The last change kept the origin at 1.13 to 1.30 copies. It was applied, together with a refund for subscribers whose session ends.
