# How a blob becomes durable

**Problem.** A file reported complete must survive power loss, and an upgrade commits thousands of small files. File sync, rename, directory sync and a bbolt transaction are four sequential syncs for each file.

**Order.** "Complete" is defined as a record and a file in `blobs/`. A record without a file is then harmless, so the transaction runs beside the data syncs, and a start never scans `blobs/`. Rejected by reasoning, not built: renaming before the record (a crash leaves uncounted files, which only a scan finds), and a stored piece bitmap (true only with a sync for each piece; a resume hashes the partial file instead).

**Syncing a group.** 2,000 files of 20 kB, one writer, concurrent commits, ext4 without a journal, a busy shared machine, three runs each. Plain writes and one `syncfs` took 122 to 215 ms between them.

| Data sync | ms |
|---|---|
| `fsync` of each file, 16 at a time | 2,890, 2,212, 540 |
| `syncfs` from 16 files | 1,811, 662, 697 |
| **`syncfs` from 128 files** | 424, 400, 448 |

The noise is too large to rank 16 against 128. 128 stays because `syncfs` also waits for the dirty data of other processes. The goal of matching plain writes is missed by a factor of 2 to 3. Syncs are not the whole gap: on tmpfs one run took 266 ms against 72 ms, for hashing twice and opening the file for each piece. Opening for each piece bounds descriptors without a cache and notices deleted files.

The first runs of the chosen option took 0.5 to 3.9 s. That benchmark deleted its files between runs, and a trace showed much of the writer's time in `openat`. The probable cause is ext4 skipping recently freed inodes, so a download right after a large eviction may be as slow.

**2 GiB.** With the disk as the limit the store took 11.1 to 11.7 s against 10.0 to 10.2 s. In an earlier series the disk was mostly faster: 3.6, 6.0 and 3.8 s against 10.3, 2.4 and 1.8 s. One goroutine hashes and writes each piece there; `WritePiece` may be called concurrently.

## `syncfs` was removed

This supersedes the choice above. `syncfs` waits for every other process's dirty data and cannot be canceled. In an
earlier, discarded implementation's parallel test runs, an exporting replica took over 20 s to stop, probably in that call.
Since c0a1763 the store and the export run 32 `fsync` calls at once. The export syncs only the directories and files that it
changed, except for its first export after a start, which syncs every directory.

Three alternating runs on an idle 32-core virtual machine with ext4 (`BenchmarkWrite`; `BenchmarkExport -file-count 20000`):

| | `syncfs` | `fsync` |
|---|---|---|
| 2,000 files of 20 kB, median and range of nine | 511 ms (337 to 1,352) | 780 ms (582 to 1,495) |
| First export of 20,000 files in 10,000 directories | 3.5, 4.7, 3.2 s | 3.9, 4.2, 3.8 s |
| Second export, which also syncs the other tree | 0.39, 0.43, 0.33 s | 0.80, 0.73, 0.73 s |
| Later export with 2% new files | 0.36, 0.42, 0.37 s | 0.65, 0.42, 0.37 s |
| Export after a restart | 0.34, 0.39, 0.37 s | 1.43, 0.65, 0.62 s |

So a quiet disk pays about 0.3 s for 2,000 files. Starting the writeback of all files before the first `fsync` gave
993 ms (488 to 1,375) and was not kept. That series always ran second, where `syncfs` also took 984 ms, so a small gain may be hidden.
