# Thousands of real peers, with a restart of all trackers

**Question.** Does every upgrade finish in the expected time at the largest size that gives valid times, and does a restart of all trackers
at the peak keep the servers within 1.5 times their fault-free bytes? One machine can time about 300 peers.

## Method

[`large-swarm/run.py`](large-swarm/run.py) ran 679c2113 with 40 peers on each of 200 virtual machines with 4 cores. The origin, two replicas and five trackers,
on one core each, had their own machines, and 12 mirrors had four. Round trips were 50 ms. The machines' speeds differ up to twofold.
Every peer prefetched a fix of 1 MB and a few small packages, and a quarter had an HTTP client that started 3 to 13 s after the publish did.
**8,000 peers is what the remaining budget allowed; the question was about 20,000.** A trial with 60 peers came first. Both took 137 core-hours.

Each column is one storm, in this order, with its own changed packages. Times count from the start of `publish`. The simulator's figures are from
`pkgswarm-bench simulate --scenario small-fix --peers 8000 --replicas 2 --seed 9704`, whose demand is 14.6 GB, and count from the acknowledgement.

| | No fault | All trackers killed at 7 s, for 20 s | Origin destroyed at its acknowledgement |
|---|---|---|---|
| Demand, GB | 8.7 | 9.7 | 10.5 |
| **Limit**, s: one copy over the origin's link + the demand with headers over all uplinks | 0.2 + 2.1 | 0.2 + 2.4 | 0.3 + 2.5 |
| Publish, s | 2.0 | 2.1 | 2.4 |
| Prefetches done, s: 50%; 90%; 99%; last | 9.2; 10.1; 10.4; 15.0 | 14.5; 15.6; 24.4; 43.2 | 11.4; 11.8; 12.4; 14.4 |
| 99% of them after the acknowledgement, s (simulated) | 8.4 (10.9) | 22.3 (28.6) | 10.0 (12.4) |
| Clients' wait, s: p50; p90; p99; maximum | 0.8; 4.7; 6.1; 9.3 | 4.7; 8.4; 10.3; 25.2 | 3.2; 7.0; 8.0; 8.9 |
| The same, simulated: p50; p99 | 3.9; 7.5 | 4.0; 7.5 | 5.4; 9.6 |
| Server MB: origin; replicas; mirrors; trackers | 17.5; 3.6; 1.3; 23.7 | 23.0; 10.5; 24.0; 58.5 | 17.5; 7.6; 2.1; 32.6 |
| Seconds counted; server MB in all; offload | 45; 46; 99.5% | 70; **116**; 98.8% | 40; 60; 99.4% |
| Content that peers got from servers, MB; duplicates, MB | 5.2; 12 | 9.2; 151 | 6.8; 6 |
| Peers' machines, CPU at the peak: median; highest | 65%; 97% | 85%; 99% | 68%; 97% |
| Round trip under load, ms: p50; p99 | 51; 92 | 51; **420** | 51; 98 |

The origin's bytes include its copies to the replicas. Every upgrade finished with the right bytes, no request failed, no daemon exited, and no peer was banned.

## Where the time goes

- **Waiting for others.** The fault-free storm takes 4.5 times its limit. Its peers sent 1.0 GB in the first 5 s, and 9.3 GB in the next 5 s: a file of 1 MB has few pieces,
  so its holders multiply only by doubling, and uplinks of 2 to 4 Mbit/s need 2 to 4 s for each copy. The simulator, which has no processors, is no faster. Time on disk was not measured.
- **The last ones** ran on slow machines: of the last 60 prefetches, 43 and 53 were on two machines at 85 to 97% CPU in the storms without a tracker fault.
- A few machines exceeded the benchmarks' limit of 95% CPU in every storm, so the last 1% are not valid times.
- Real peers follow the simulator, whose larger demand explains its longer times. The tracker fault's column is not a valid time, because the machines were nearly saturated.

## The restart of all trackers misses its limit

It costs 2.5 times the fault-free server bytes, against 1.5. Content is only 4 MB of the 70 MB.

| Extra MB | Cause |
|---|---|
| 23 | 12,485 requests for the signed state at the mirrors, by peers that had no tracker to confirm it |
| About 19 | The reconnection of 8,000 peers, at 2.4 kB each. That alone is 0.4 times the fault-free bytes. |
| About 15 | Resets of the dials during the outage |
| 12 | The origin and the replicas: fallbacks, and requests for the state |

Joining cost the mirrors 75 kB for each peer, nearly all of it index objects.

## The earlier run, of 30708f76

20,000 peers ran 250 to a machine with 8 cores, and the mirrors shared the origin's machine. **Its times are not valid:** each machine's tunnel saturated at
about 17 MB/s, and round trips rose to 0.3 to 3.5 s, with loss. It took 150 core-hours.

| Storm | Clients' p50; p99, s | Server MB, of 22 to 26 GB: origin and replicas; mirrors; trackers |
|---|---|---|
| No fault | 25; 38 | 54; 49; 101 |
| All trackers down for 20 s | 45; 66 | 3,082; 211; 224 |
| One tracker paused for 40 s | 24; 38 | 242; 236; 150 |
| The origin destroyed at its acknowledgement | 16; 45 | 59; 53; 114 |

Every delivered byte was right, but two honest peers were banned, and duplicates were 5 to 17% of what peers sent.
