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

| Real, 100 peers, seeds 4 to 7, on a shared host | Longest stall, s | p99, s | Server MB (limits 456 to 489) |
|---|---|---|---|
| 0.3.0 | 5.7†, 5.3†, 5.8, 4.5 | 14.7†, 52.6†, 15.6, 14.3 | 225†, 412†, 457, 278 |
| With the change; from seed 5 on also with the other changes of that day | 2.0, 2.4†, 2.4, 2.8† | 14.9, 13.5†, 14.2, 14.5† | 366, 289†, 342, 351† |

† failed the check of the round trips. Two earlier pairs, of seeds 5 and 6, ran on a saturated host and are omitted: three of those four runs had median waits over a minute.

**The target of 2 s is missed by up to 0.8 s.** The remaining stalls were not traced on real processes. A stall needs 0.7 to 2.5 s to be detected, and then round trips to the tracker and a mirror.
The server bytes of both versions vary mostly in `late_wait` and `rare_file`, which depend on the tracker's grants of spare capacity.
