# Stalls before an installation's last files

With 230 short-lived machines beside idle mirrors, 21 received almost nothing for 3 to 11 s. `departing-installs` reproduces that, and prints the longest stall.
Starts within a minute showed none with 100 machines, so the scenario uses 20 s. The interface's counters hid stalls behind control traffic and acknowledgements, so it polls the peers' piece bytes.

A log of each stalled scheduler showed one pattern. The client lacked under 250 KiB, in a few files whose only holder had left or was busy. Congestion votes had ended its use of spare mirror capacity.
The tracker would have granted a lease or a supplement. But the node counted as in a storm, where it repeats a request only after half of its upgrade's age.

| Simulated, 100 peers, seeds 1 to 8, geometric means | Longest stall; worst seed, s | p99, s | Server MB |
|---|---|---|---|
| Before | 1.94; 4.6 | 13.1 | 635 |
| A client with at most 1 MiB left asks at once after 0.7 s without any piece | 1.59; 2.2 | 13.0 | 639 |
| **The same, after the existing stall time, which tiny files do not reset** | 1.52; 2.2 | 12.9 | 642 |

With 230 simulated peers, the second row lowered the stall from 4.6 to 2.5 s. Ending the pause of the mirrors was not tried, because it would also give them the common files.
The change needs no new server bytes beyond the tracker's budget for supplements.

| Real, 100 peers, seed 4, one run each on a loaded host | Longest stall, s | p50; p99, s | Server MB (limit 456) |
|---|---|---|---|
| 0.3.0 | 5.7 | 9.1; 14.7 | 225 |
| With the change | 2.0 | 6.5; 14.9 | 366 |

The difference in server bytes is in `late_wait` and `rare_file` (22 against 155 MB), which need a grant of spare capacity. Supplements rose by 2 MB.
So the tracker probably refused that capacity for most of the first run only. One pair does not prove that the change has no part in it.
