# Where the time of a staggered storm goes

`pkgswarm-bench staggered-storm`, 100 real peers on one host. `staggered-storm-table.py` prints the rows from a run's JSON.
The limit of a job is [its own bound](../docs/internals/benchmarks.md#definitions). *Early* jobs start in the first 30 s.
Other work shared the host, and a run above 95% CPU is not valid by the benchmark's own criterion. The data was in memory, so no time was spent on a disk.

## 30708f76

| | Seed 1 † | Seed 5 |
|---|---|---|
| Sum of the waits; of the bounds (the limit), s | 1933; 1258 | 1062; 806 |
| Jobs above 1.25 x + 3 s; of those, early ones | 43; 4 | 11; 10 |
| Jobs above 2 x + 5 s | 17 | 5 |
| The worst job's wait; its bound, s | 43.0; 2.7 | 13.4; 1.6 |
| Indexes refreshed, s: 50%; 90%; last | 0.1; 0.4; 0.9 | 0.1; 0.2; 1.2 |
| First file delivered | 1.2; 6.5; 51.8 | 3.0; 14.2; 29.3 |
| All files delivered | 14.4; 44.5; 56.9 | 7.5; 26.9; 36.2 |
| That minus the bound, early jobs | 4.5; 6.5; 6.8 | 3.8; 8.8; 11.8 |
| The same, later jobs | 5.1; 13.4; 40.4 | 1.9; 3.2; 5.2 |
| Early jobs' time: own downlink; indexes; others | 79%; 1%; 20% | 66%; 1%; 32% |
| Sending in the first 15 s: origin; 300 Mbit/s peers | 29%; 1% | 8%; 0% |
| Computing: CPU seconds of a peer | 4.2 | 3.2 |
| MB: origin; all servers; relayed | 219; 581; 406 | 110; 134; 654 |
| Host CPU: mean; peak | 77%; 100% | 79%; 98% |

† The host was saturated in the second half, so only the early jobs mean anything. The package has 94 MB on seed 1, and 56 MB on seed 5.

**The last ones waited for others.** On seed 5, ten of the eleven late jobs are early ones. Until second 11 the downloaders had uplinks of 3 to 50 Mbit/s, and those were full,
while the origin used 8% of its link and fifteen idle peers with 300 Mbit/s sent nothing. Most late jobs also waited 5 to 14 s for a new file of 0.8 MB,
whose only holders were busy with the large one. The simulator shows the same: 7 to 21 late jobs and 1 to 9 very late ones on seeds 1 to 8.

## With [seeds](seeds.md)

Commit 0d6cd1c3, seed 5. Only the first column's round trips passed the benchmark's check, so it alone compares with the table above. It has the 35 jobs of the first 42 s (`--last-start 42s`).

| | First 42 s | Whole run † |
|---|---|---|
| Sum of the waits; of the bounds (the limit), s | 406; 304 | 1134; 806 |
| Jobs above 1.25 x + 3 s; of those, early ones | 8; 8 | 29; 15 |
| Jobs above 2 x + 5 s | 1 | 9 |
| The worst job's wait; its bound, s | 8.8; 1.6 | 12.6; 0.5 |
| Indexes refreshed, s: 50%; 90%; last | 0.3; 0.3; 0.5 | 0.3; 0.6; 1.1 |
| First file delivered | 3.0; 8.1; 27.0 | 3.7; 15.4; 29.0 |
| All files delivered | 7.5; 27.7; 35.3 | 8.4; 27.0; 37.0 |
| That minus the bound, early jobs | 3.5; 5.0; 7.2 | 5.3; 7.6; 12.1 |
| The same, later jobs | 2.1; 2.5; 2.5 | 2.7; 4.9; 10.8 |
| Early jobs' time: own downlink; indexes; others | 74%; 2%; 24% | 63%; 2%; 35% |
| Sending in the first 15 s: origin; 300 Mbit/s peers | 10%; 3% | 11%; 1% |
| Computing: CPU seconds of a peer | 1.2 | 2.6 |
| MB: origin; all servers; relayed | 129; 131; 95 | 142; 178; 948 |
| Host CPU: mean; peak | 64%; 98% | 93%; 100% |

† The host was saturated, and a tenth of the idle round trips were 60 ms or more too long. Two whole runs of earlier commits with seeds failed that check too, by 51 and 128 ms, and had 24 and 52 late jobs.
In all three, the jobs with 100 Mbit/s or more that started at seconds 28 to 37 took 9 to 15 s. In the first column they take 3 to 9 s, as with 30708f76. [speed-after-0.3.0.md](speed-after-0.3.0.md#the-staggered-storm) has valid whole runs on other seeds.

Among the same 35 jobs, 30708f76 had 10 late and 5 very late ones. The two first machines with 300 Mbit/s downlinks now wait 7.4 and 8.8 s instead of 13.4 s, with bounds of 2.0 and 1.6 s.
The last ones still wait for others: the origin's pacer and those of the seeds need several seconds to reach their links' rates.
