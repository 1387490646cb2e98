# Storms on fast links

## Problem

In `production-storm`, servers sent 734 MB against a limit of 340 on an idle host, and up to 8.6 times the limit on a loaded one.
The simulator predicted 212 MB. Every peer's pacer, windows, sockets and schedule were traced twice a second, in real and simulated runs.

## The test bed was the main cause

Its delay device was [a bottleneck that all links shared](benchmark-testbed.md#the-delay-device-was-the-bottleneck-of-fast-storms).
The pacers yielded to that queue, the waits fell behind, and the mirrors' bytes lengthened the same queue.
The guess that one rate for all sessions cannot fill a fast uplink was wrong.

| Seed 8102, the same product; one run each on a shared host | p50, s | p99, s | Server MB (limit 281) | Peak use of the 300 Mbit/s uplinks |
|---|---|---|---|---|
| Before | 25.5 | 49.3 | 1,285 | 30% |
| With the repaired test bed | 10.4 | 41.0 | 158 | 98% |

The simulator therefore needed no change.

## Where the time and the bytes go

This is the second run. The wire time is 5.0 s. The bound is 36.3 s, the time of the largest upgrade's payload on a downlink of 20 Mbit/s.

| Class, up/down Mbit/s | Wait p50; longest, s | What limits it |
|---|---|---|
| 300/1,000 and 50/300 | 8.1 and 8.8; 10.6 | The first copies and the ramp, then the swarm's uplinks |
| 20/100 | 10.1; 12.5 | The same |
| 10/50 | 14.6; 18.7 | Its downlink: 12.8 s for the mean upgrade with headers |
| 3/20 | 31.5; 41.0 | Its downlink: 39.5 s for the largest upgrade with headers |

| Second | Idle time of the 300 Mbit/s uplinks, s | Cause |
|---|---|---|
| 1 to 4 | 3.5 | The machines start, the first copy leaves the servers, and the pacers ramp |
| 5 and 6 | 0.8 | The ramp, which takes 3 to 4 s from a few Mbit/s |
| 7 to 12 | 0.5 | They are 92% used |
| From 13 | nearly all | Only full downlinks remain |

Of the 158 MB, first copies were 116 (92 are compulsory), supplements 12, late waits 9, rare files 7, and headers and trackers 13.

**The p99 is within 4% of the slowest downlink.** The p50 is twice the wire time. The ramp stands in the way: with every uplink's true rate
known from the start, the simulated p50 falls from 13.0 to 11.7 s.

## Faults of the product

The overloaded runs showed these. Simulated figures are means over 4 seeds from 8101, unless stated.

### A burst hid a full downlink

Downlinks of 20 Mbit/s had a peak rate of 22 to 65 Mbit/s, because a retransmission releases many pieces at once. Their schedule could
not be kept, so they took the rest from mirrors.

| Rate of the schedule | Storm with jitter, server MB | `ephemeral-installs`: p99, s; server MB |
|---|---|---|
| The peak | 806 | 11.5; 451 |
| The mean while the mirrors' window is full, with the peak as a prior | | 12.1; 443 |
| **The peak, limited to 1.1 times that mean once it covers over a second** | 712 | 11.6; 454 |

The peak's usual excess of 20% keeps short waits near the mirrors' time, so only a lasting error is corrected.

### A mirror's slow start passed for a full downlink

The neighbors' peak hid the first 0.6 s of a new mirror connection. The mean above made that worse, because it included the ramp.

| `short-lived`, 12 seeds; the floor is 12.9 s | p99, s | Seeds above the floor |
|---|---|---|
| Before | 11.3 to 14.0 | 4 |
| With the mean | 11.2 to 16.7 | 8 |
| The mean omits the ramp | 11.0 to 14.1 | 3 |
| **Also, the mirrors' own rate must not have tripled** | 11.0 to 11.5 | 0 |

### Jitter stopped the ramp

One filtered delay above 12 ms stops the steep growth for 0.5 s, and the filter often had only two or three samples. On a busy host, an uplink
of 300 Mbit/s stayed at 30 for 2 s. A temporary change of the simulator reproduced that run: it stalled each twelfth of the paths in 55% of all periods of 40 ms.

| Delay filter, with that jitter | p50, s | Server MB |
|---|---|---|
| The lower tertile | 24.4 | 712 |
| A probe may wait 4 ms behind a piece | 24.3 | 724 |
| The least delay, from 16 Mbit/s | 22.2 | 456 |
| The least delay, always | 19.2 | 309 |
| That, with the 4 ms | 19.5 | 261 |

On real slow uplinks the least delay cost duplicates (25 instead of 19 MB) and 4% of the p50, in one pair of reference storms. So they keep the tertile while they are full.

| The least delay, with the 4 ms; 8 seeds | p50, s | Server MB |
|---|---|---|
| Always | 19.6 | 332 |
| From 16 Mbit/s, or while delivery keeps up with the pacing rate | 21.5 | 452 |
| **From 16 Mbit/s, or without a queue on all paths in the last 2 s** | 19.5 | 336 |
| That, but the second least of 8 | 19.5 | 428 |

The cost is that one receiver whose path avoids the bottleneck, or that lies, can hide a fast uplink's queue. TCP and the window still apply.
A content server with 32 samples still ignores the lowest two.

### Every peer ended a storm with an uplink of 2 Mbit/s

The peak rate decayed whenever data waited, also for slow receivers. That rate is remembered, and the tracker weighs holders by it.

| Median final rate, Mbit/s; seed 8102 | 20 Mbit/s uplinks | 300 Mbit/s uplinks |
|---|---|---|
| Before, real; simulated | 2.8; 3.3 | 2.2; 4.3 |
| It decays only with a queue | 11.9 | 72 |
| **Also, a fast uplink that sees a queue probes an idle neighbor** | 12.6 | 181 |

### Together

| | p50, s | p99, s | Server MB |
|---|---|---|---|
| Simulated storm: before; after | 13.6; 13.0 | 45.5; 44.4 | 195; 171 |
| With jitter, 8 seeds | 23.9; 19.9 | 53.3; 51.4 | 769; 396 |
| Real storm on 8 saturated cores, seed 8102, one pair | 22.5; 20.4 | 50.3; 47.2 | **679; 202** |
| Real reference storm, 100 peers, seed 8102, one pair | 18.3; 18.4 | 25.2; 25.2 | 90; 87 |
| Real `shared-router`, one pair | 20.4; 19.5 | 27.2; 26.8 | 80; 86 |

These runs precede the test of the mirrors' own rate. Over 60 simulated seeds with 35 peers, the pacer's changes cost `shared-router` 3% of its p50 and 4% of its p99.
Twelve seeds had not shown that.

## What remains

[The final runs](measurements-after-0.2.1.md#a-storm-with-fast-mirrors) miss the storm's limit on seed 9412, with 442 against 346 MB. Rare files are 186 MB of that, against 11 and 14 on
the other seeds. The simulator has 346 MB on that seed, with 127 for rare files. **The guess that symmetric NATs cause this was wrong.** A trace of every mirror
request shows that over 100 of the 127 MB are one new file of 53 MB, which all 60 machines need. Its first downloaders see no holder and fewer than 7 others,
so the floor of rare files applies, and two with fast downlinks take 53 and 25 MB in their first 1.3 s. NATs explain about 3 MB.

| Simulated; seeds 9412 and 101 to 107, geometric means | p99, s | Server MB | Seed 9412, MB | Jobs above their floor, in all |
|---|---|---|---|---|
| Unchanged | 47.0 | 254 | 346 | 30 |
| A file with any other downloader is left to peers for 0.6 s | 47.3 | 239 | 398 | 30 |
| A file is common from 4 other downloaders, not 7 | 47.5 | 227 | 265 | 35 |

Neither was kept. The first is within the noise. The second takes the stricter floor from groups of 5 to 7 machines, and the floor comes before server bytes.
The cost is a few copies of each large new file, whatever the size of the swarm.

`slow-holders` can understate a wait. On seeds 2 and 5 its client received only 45 and 83% of the package in the timed run, probably because it had relayed the rest to the holders before.

## Installs: attempts without a gain

A machine that joins for its install has cold sessions, and its holders have cold pacers. Its index refresh takes 1.7 s of the 3 s before mirrors start.

| `ephemeral-installs`, simulated | p50, s | p99, s | Server MB |
|---|---|---|---|
| Base | 5.3 | 12.1 | 443 |
| A ramp three times as steep | 5.1 | 12.5 | 425 |
| A peak rate that never decays | 5.2 | 12.6 | 415 |
| Also, an idle pacer resumes at 80% of it | 5.1 | 12.2 | 416 |
| Also, the window resumes at half of it | 5.2 | 12.4 | 412 |
| All that, with the true rates known from the start | 4.7 | 12.2 | 401 |

The last row is the roofline of any change of the pacer, 10% of the bytes. First copies and rare files are 270 MB of the rest.
The p99 is a downlink of 20 Mbit/s, which needs about 9.3 s for the packages with the sessions' headers, after the refresh.

## Two older faults that `bufferbloat` showed

With 0.2.1, one of four runs failed a download and one left the link idle.

- **A pause outlasted the competing upload.** At the least rate, a piece hash list of 38 KB deferred sends and probes for 4.7 s.
  An idle uplink now probes during such a pause, and a rising rate shortens it.
- **A holder starved one of four requesters.** Priorities travel in answers, and that requester never got an offer. With the servers down
  it failed after 20 s. It now reports its priority when it reaches the fallback.

| 8 runs each, on a shared host | Failed downloads | Link under half used | Ping above 50 ms | Competitor loses over 20% |
|---|---|---|---|---|
| The shorter pause | 5 | 0 | 2 | 0 |
| The report | 0 | 4 | 0 | 1 |
| Both | 0 | 0 | 3 | 1 |
| **Both, and the lower startup gain for 8 s after yielding to the least rate** | 0 | 0 | 0 | 0 |

The lower gain after any yielding, with any pause shortened, cost the simulated `shared-router` 5% of its p50 and 10% of its server bytes.
