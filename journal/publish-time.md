# Time to acknowledge a publish

The target: with 60,000 packages and 90 GB, a 2% publish is acknowledged within twice the time
to copy, hash and sync its new bytes, plus 2 s.

    go test ./internal/origin -run '^$' -bench Publish -benchtime 6x -v

The benchmark uses sparse packages, three trackers and a 45 MB `Packages`. Its reference copies
the new files on all cores and leaves holes, which is the strictest reading of the target. All
runs were on a 32-core AMD EPYC that other jobs overloaded, so each row gives the load average.
**No run was on an idle machine.** The seed is fixed, so the Nth value of each row is the same change.

| Version | Load | Publish, s | Limit, s | Within the limit |
|---|---|---|---|---|
| First | 16 to 90 | 4.9, 4.0, 3.6 | 3.3, 7.9, 2.6 | 1 of 3 |
| 1. Full copy compressed on 8 cores | 73 to 148 | 2.9, 3.3, 3.5, 4.6 | 3.2, 7.0, 3.8, 3.4 | 3 of 4 |
| 2. Sync during the second scan | 111 to 147 | 3.0, 3.8, 3.6, 3.5, 4.0, 4.8 | 2.8, 6.9, 3.1, 3.0, 3.2, 9.2 | 2 of 6 |
| The same, on tmpfs with CPU profiling | up to 290 | 3.1 to 5.5 | 2.8 to 4.6 | 0 of 12 |
| 3. Patches encoded during the sync and second scan | 500 to 580 | 5.8, 7.2, 5.1, 4.8, 6.3, 7.4 | 4.3, 6.2, 4.9, 3.3, 3.3, 6.3 | 0 of 6 |

Change 1 has a clear gain of its own: the compressed copy of `Packages` took 1.6 to 1.9 s
before, and 0.4, 0.4, 0.8 and 1.6 s after, for 0.14% more bytes. Changes 2 and 3 each overlap a
step of 0.2 to 0.4 s, but the load hides their gain.

The fastest publish (2.94 s, after change 1), from the debug log:

| Step | s |
|---|---|
| Scan, and import `Packages` | 0.52 |
| Encode the patch and the full copy, and import 1.4 GB | 0.56 |
| Scan again | 0.22 |
| Compare with the catalog | 0.08 |
| Sync | 0.92 |
| Reserve, and write delta and snapshots | 0.39 |
| Commit on the trackers | 0.04 |
| Update `.pkgswarm` | 0.21 |

The first publish of the 90 GB took 37 to 105 s. With 600,000 packages and 20 GB (tmpfs, load
410 to 620), the first publish took 277 s. An unchanged publish, including the wait for the
preceding garbage collection, took 30.2 s, against 4.6 s for 60,000 at a similar load. That run
reached its time limit before its first 2% publish.

## Through the command

`pkgswarm-bench publish-time` replaced that Go benchmark. With 20 of 32 cores free and no further
change, six of six publishes were within the limit: 2.0 to 3.5 s against 2.7 to 8.0 s, the closest at
2.49 against 2.85 s. On 12 saturated cores, with 2 GB of packages, none of six was. The 2 s are
mostly spent: an unchanged publish takes 1.5 to 2.1 s.

The first publish of 600,000 files peaked at 2,735 MB. The catalog's builder made two more copies of
every entry, the set of imported hashes outlived its use, and every file had its commit request
at once. Without those the peak is 1,731 to 1,893 MB. The three were not measured separately. A 2% publish of that
archive still needs 1.4 to 1.6 GB; it was not profiled.

## 600,000 files, profiled

The archive had sparse packages of 3 and 20 kB and a 133 MB `Packages`. The origin had `GOMAXPROCS=4`, on a host with a load average of 40 to 300.

On the shared disk, one first publish took 514 s: 114 s to import, 85 s to sync, 281 s to build the index and 32 s to write `.pkgswarm`.
The third step used 78 CPU seconds, most of them in the store: keys are random in hash order, so each transaction of 4,096 blobs
rewrote up to 4,096 pages. The live heap was 833 MB, of which the store's batch held 367 MB.

The other runs were on tmpfs, which hides the cost of writes. **No quiet or on-disk comparison was made.**

| Version | Runs | First: s | CPU s | Peak MB | Written GB | Unchanged: s | Peak MB |
|---|---|---|---|---|---|---|---|
| b9e6a2a | 3 | 134 to 135 | 300 to 302 | 2,010 to 2,109 | 9.7 | 14 to 15 | 1,240 to 1,352 |
| The second scan streams; deltas added | 1 | 148 | 307 | 2,045 | 9.7 | 12 | 1,188 |
| And commit groups of 32,768 | 1 | 105 | 251 | 2,084 | 6.4 | 14 | 1,130 |
| **And the peer's limit on heap growth** | 3 | 139 to 145 | 399 to 401 | 1,505 to 1,586 | 6.4 to 6.5 | 13 to 15 | 795 to 834 |

The first and last rows alternated. Memory fell by 25% and 37%; **the time did not fall**, because on four cores the collector uses up what
the larger groups gain. The limit stays: the first publish happens once, and the unchanged one, which resembles the daily ones,
costs the same CPU time with it. `GOGC=100` in the environment turns it off. Most of the remaining time is the kernel's: a creation, two renames and an fsync for each file.

This archive's names differ only in digits, which exposed a quadratic search for the bases of deltas: it had not finished after 7 minutes.

## The heap limit with 60,000 files

The guess that daily publishes cost the same with the peer's limit was wrong for this size. `publish-time --size 2GB --updates 3` on
tmpfs and 32 cores, at a load average of 110 to 260; each limit alternated with b9e6a2a:

| Heap growth between collections | 2% publishes | Seconds | CPU seconds, with an unchanged publish | Peak MB |
|---|---|---|---|---|
| b9e6a2a: unlimited | 15 | 2.0 to 4.0 | 14.2 to 17.4 | 293 to 336 |
| 6 MiB or 25% | 6 | 2.8 to 5.6 | 19.9 to 21.9 | 211 to 236 |
| **192 MiB or 25%** | 12 | 3.2 to 5.0 | 14.6 to 17.7 | 300 to 347 |

Memory matters only for the large archive, whose live heap of 833 MB still gets 25%. That size was not measured again.
**The median publish remains 0.7 s slower than b9e6a2a's** (3.9 against 3.2 s). Package deltas explain about 0.4 s: at a higher
load, six publishes with `--delta-threads 0` took 3.3 to 4.0 s, and three between them with deltas 3.8 to 4.5 s.

## What remains proportional to the archive

Two scans, one store look-up for each file, the snapshots, and the listing of `.pkgswarm`. The
scans are what detects a rewritten file and a change during the publish. The look-up lets an
unchanged retry restore lost content. None was traded for time.
