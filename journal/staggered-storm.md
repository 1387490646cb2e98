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
