# When a slow download may spend server bytes

**Problem.** A large old file with one 2 Mbit/s holder takes 50 s while the servers are idle. Trackers grant supplementary leases from a budget, which is a share of the first-copy bytes plus 16 KiB/s. All server bytes must stay under 2 x compulsory.

[trade-offs-on-real-processes.md](trade-offs-on-real-processes.md) has real runs. The figures here are **simulation**, on base commit 6fcbd07 unless stated. The alternatives are in commit 200778e. [distribution-design.md](distribution-design.md) gives the method and the noise.

## Share (`SHARE`)

| Option | p99 of seeds 1, 2, 4, 8, s | p99 / bound | p50, s | Server / compulsory (worst) | Maximum, s |
|---|---|---|---|---|---|
| 0 | 18.6, 19.5, 21.1, 18.8 | 1.91 | 17.2 | 1.26 (1.35) | 47 |
| 0.3 | 18.9, 19.6, 21.5, 18.6 | 1.93 | 17.1 | 1.54 (1.75) | 40 |
| 0.6 (base) | 17.6, 19.4, 22.1, 18.4 | 1.89 | 17.1 | 1.68 (1.93) | 41 |
| 1.0 | 18.2, 19.1, 21.6, 18.6 | 1.90 | 16.9 | 1.88 (2.04) | 34 |

The share does not move the p99 on these seeds. The total uplink sets it, and the upgrades that wait for a rare file are mostly the two that a p99 of 250 omits. A share of 1.0 exceeds the byte limit. So can 0.6 when the compulsory bytes are few: commit 002a707 sent 2.08 x on seed 11, which has 18 MB.

## Trigger

The base asks when an unpopular file's predicted remaining time exceeds `SLOW` seconds, or when the whole upgrade has stalled for 2.5 s.

| Option | p99 of seeds 1, 2, 4, 8, s | p99 / bound | p50, s | Server / compulsory (worst) | Maximum, s |
|---|---|---|---|---|---|
| 5 s | 18.2, 19.4, 21.2, 18.4 | 1.89 | 17.0 | 1.70 (1.80) | 42 |
| 10 s (base) | 17.6, 19.4, 22.1, 18.4 | 1.89 | 17.1 | 1.68 (1.93) | 41 |
| 20 s | 17.7, 19.8, 21.9, 18.5 | 1.90 | 17.0 | 1.47 (1.58) | 37 |
| No supplement for a popular file after a stall (`POPSUP=0`) | 17.6, 19.1, 22.2, 19.8 | 1.92 | 16.9 | 1.66 (1.77) | 40 |
| 1 to 4 holders, elapsed plus predicted time over 16 s (`SLOWHOLDERS=4`, `SLOW=16`) | 17.3, 19.6, 21.2, 19.2 | 1.89 | 17.0 | 1.52 (1.66) | 33 |

**Result.** No trigger changes the p99. Stricter ones spend fewer bytes and also lower the maximum, because the budget goes to the files that need it. On seeds 3, 5, 6 and 7 the holder-count trigger again left the p99 unchanged (1.55 x bound) and lowered server bytes from 1.69 to 1.57 x, with no gain in the maximum.

**Open problem.** Each tracker has its own part of the budget, and one file may take about half of that. On seed 6 a 30 MB file with one holder received one supplement of 1 MiB and took 132 s.

## One bucket

Trackers now share one bucket, and a file leaves half of what it took, for 20 s. On seed 1 the real maximum
fell from 39 to 26 to 29 s, with new priorities in the same runs; one later run passed 30 s. Server bytes rose from
1.72 to 1.88 x. A share of 0.7 gave 2.08 x on a trace with 13 MB, so announces are charged too and the
share is 0.62. One real run of 1,000 peers still sent 2.07 x.

## Congested mirrors

Fresh installs on 250 peers need 130 MB, which take 52 s from two mirrors while the origin is idle.
A lease that waits behind slow requests now subscribes at the origin too. The simulated p99 fell from 59.6
to 40.2 s. Real runs, on different seeds, went from 2.72 to 2.28 x bound.
