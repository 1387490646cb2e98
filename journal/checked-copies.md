# A copy counts only if the operation has checked it

**Problem.** A publish counted the origin unconditionally, and a replica by what it had noticed so far. Six scripts showed an
acknowledgement, or a removal of replicas, with a counted copy that was missing, corrupt or only in the page cache.

**Decision.** After the index is built, each replica checks the presence and size of every pinned file, and then the origin does.
If the origin lacks something, it asks the replicas which of those files they have. That gives three cases:

| The missing file | Result |
|---|---|
| A replica has it | The servers without it do not count. The origin fetches it, and the publish continues as soon as either that or the replicas alone give a majority. |
| No reachable server has it, and it is live | The publish imports the archive once more, and otherwise fails. |
| No reachable server has it, and it is retained | A warning. |

| Option | Why not |
|---|---|
| Send the whole list with each publish | 80 bytes per file and replica, which takes minutes on a slow uplink. It would also check a replica of 0.3.0, which ignores `sweep`. |
| Check at the start of the publish, beside the scan | Hides the cost, but an import can take hours, and the check would be that old. |
| Always complete the origin first | A rebuilt origin could not publish a security fix until it had copied every retained file. |
| Use the replicas' last lists of missing files | A replica that is catching up has no current list, and it may be the one with the file. |
| Hash at a removal inside the passes | Passes are serial, so publishes would wait for the whole verification. It has its own requests. |

**Cost.** Seconds for a publish with two replicas on loopback and tiny files, as the median and the range. Both releases ran at the same
time on a 32-core host with a load of 45 to 74, so the differences are approximate. The archive is not read again.

| Files | Change | 0.3.0 | With the check |
|---|---|---|---|
| 5,000 | 1 file, 5 runs | 0.18 (0.15 to 0.18) | 0.21 (0.20 to 0.23) |
| 5,000 | 2%, 3 runs | 0.23 (0.18 to 0.31) | 0.32 (0.23 to 0.36) |
| 5,000 | The first after a restart, 1 run | 0.26 | 0.25 |
| 60,000 | 1 file, 5 runs | 0.77 (0.46 to 0.81) | 1.04 (0.64 to 1.33) |
| 60,000 | 2%, 3 runs | 0.96 (0.75 to 1.23) | 1.56 (1.02 to 1.72) |
| 60,000 | The first after a restart, 1 run | 1.71 | 3.02 |

At 60,000 files the check adds 0.35 s of CPU time at the origin, and 0.4 s at each replica. A first version looked up each file's record
separately, for 11.9 µs each, and took 8.2 s against 4.9 s at a load of 90. One pass over the records (1.3 µs) and a `stat` (4.0 µs) replaced it.

**A wrong first version** raced the restore against the replicas' majority, but a restore that failed at once ended before the
first comparison. Each round then began a new check, so the second replica never counted. The unit test found it.

**What no check can do.** A replica that lies can keep a file until the acknowledgement, or fetch it from the origin when it is
challenged, so a proof of possession would show nothing. A file that only a lost disk had is lost; the publish now says so.
