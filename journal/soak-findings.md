# What the soak and the size benchmarks found

The guess was that a table would leak. None did. The findings were about timing.

1. **Snapshots were collected during a fetch.** The origin kept the objects of two heads. With a publish each second on a saturated host, 86 of 14,435 upgrades got a 503. Keeping 8 heads for 10 minutes, together with a longer retry in the peer, gave 0 of 2,928. Canceling a superseded switch was rejected: a slow peer would never finish one.
2. **A transfer at 1 Mbit/s timed out while it progressed,** in 3 of 4 runs. The first partial file had one hole of 512 KiB. The peer had reported the pieces of a mirror request as in flight, the request failed, and the origin still counted them as sent. The origin now recomputes that set when a subscriber resets. The one run after that change passed.
3. **The origin allocated 2.4 GB of zstd tables in 63 publishes** of a 300-package archive, one set for each worker. The worker count now follows the size of the file. The gain was not measured by itself.
4. **A tracker's resident memory rises for one or two thousand generations, and then stays level.** Its heap profile is dominated by the runtime's own allocations, and its source table had 1,225 files at generation 1,499.
5. Just after an acknowledgement, 52 of 14,435 and 38 of 2,928 refreshes returned an earlier generation. They come in bursts, which suggests one tracker that receives the head late. [No promise forbids it](final-promise-check.md#weaknesses-that-were-examined-afterward).

The harness made one wrong assumption: that hashing would limit the aging run. Without any filler file, a generation still took 0.13 to 0.4 s on the saturated host, and the run was stopped at generation 12,600.
