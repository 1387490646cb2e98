# Offload

## Problem

With idle, fast mirrors, servers sent 26 to 88% of the bytes. The [speed floor](speed-floor.md) measured the downlink by
filling it from the mirrors for a second, and a second of a fast link is most of an upgrade. The floor of a file with 4
connectable holders is now the larger of 6 s and 1.35 x stock apt + 3 s.

## The latest schedule that keeps the floor

The peer does not know the time x that the mirror would need. If mirrors start at t with a share f left, the wait is
t + f x, which must be within max(6, 1.35 x + 3) for every x. The worst case is x = 2.2 s, so t = 6 - 2.2 f. That is a
line from no bytes at 3.8 s to all at 6 s. With margins it runs from 3 s to 5.5 s, and mirrors get requests only for
the bytes by which the wait is behind it. Peers that would finish by 5.5 s are never behind, so no rate is predicted.

A slow downlink is behind that line whatever the mirrors do. When the peak rate has not grown by 15% in 0.6 s, it is taken
for the downlink's, and the line stretches to 1.2 times the time at that rate.

| Simulated, seeds 8101 to 8103; server MB (limit), p50, p99 | Before | Schedule and background class |
|---|---|---|
| `production-day`, 200 peers | 1,727 (735), 3.0, 18.8 | 566, 3.3, 18.6 |
| `production-day-prefetch` | 573 (340), 0.0, 13.5 | 289, 0.0, 14.5 |
| `production-storm`, 60 peers | 2,353 (297), 13.3, 43.4 | 850, 17.0, 44.5 |
| `production-installs` | 537 (330), 3.9, 10.5 | 233, 4.8, 10.3 |
| `ephemeral-installs` | 1,535 (507), 4.2, 11.0 | 620, 5.2, 11.1 |
| `fast-holders` | 14.8, 26.0 | 2.1, 25.9 |

These figures come from the simulator before it modeled losses. Those below come from the calibrated one, unless they have a †.

## Why peers delivered late

In `production-storm` the 300 Mbit/s uplinks were half idle, while each 20 Mbit/s downlink had 4.5 MB outstanding. A fast
sender's credit is 1.5 MB. It overflowed the receiver's queue, the connection's window collapsed, and the megabytes behind it
occupied the windows of both sides. Real processes showed 160 to 220 MB of duplicates.

| Attempt, each by itself; simulated, 3 seeds | p50 | p99 | Decision |
|---|---|---|---|
| None | 15.6 | 48.8 | |
| **A limit for each neighbor: 128 KiB + its rate x (least latency + 0.4 s)** | **13.9** | **44.6** | kept |
| No acceptance while a neighbor's offers are delayed by 250 ms | 16.7 | 46.6 | |
| At most 6; 10 senders at a time (from 15.9, 47.9) | 16.8; 16.0 | 54.4; 51.1 | |
| A total limit from the offers' delay (from 17.4, 48.3) | 16.6 | 58.8 | |
| A longer timeout of pieces on a congested downlink | no change | no change | |

The total limit was my first guess. Without losses in the model it cut the p50 of `security-fix` from 33 to 18 s. As a feedback loop it
oscillated and left the slow downlinks 3 to 7% idle, and real runs showed half the duplicates but no gain in time.

| With the limit for each neighbor | p50 | p99 | Server MB | Decision |
|---|---|---|---|---|
| Base | 14.4 | 45.3 | 212 | |
| A window of 8 MiB instead of 24 MiB at the sender | 15.9 | 45.3 | 333 | 24 MiB |
| **Peers remember their uplink** | **12.5** | 44.2 | 219 | kept |
| That, and the window resumes at half of it | 12.1 | 44.3 | 212 | within the noise, and a wrong memory would flood the link |
| A steeper start of the pacer; more delay samples and bases | | | | within the noise, or 2% worse in the reference storm |
| Priority for the time at the node's own peak rate | | | | within the noise |

The remembered rate also reaches the tracker, which weighs holders by it. The simulator's peers start without it, and the test bed's measure
it on unshaped links, so no benchmark shows its gain. More idle sessions were not tried again: three times as many had changed the p99 by 2% or less.

## Fewer server bytes

| Change | Effect by itself, server MB |
|---|---|
| The schedule stretches to the mirrors' time for all waiting downloaders | `production-storm` 850 to 413, with the larger window † |
| Rare files wait while common ones need twice as long | `rare_file`: day 271 to 169, storm 73 to 31, `ephemeral-installs` 230 to 143 † |
| Downloaders decline the origin's pieces that a mirror has sent into the swarm | `first_copy` of the storm 161 to 124, of 99 compulsory |
| No spare bytes for common files while the mirrors are congested | Reference storm 105 to 99, large packages 522 to 439 with a p99 9% higher |
| Large common indexes follow the schedule, 1.5 s earlier | `ephemeral-installs` 596 to 473, `production-installs` 283 to 254 |
| No supplements beside an unlimited grant | `production-installs` 27 to 9 |

**A storm.** Stock apt would share the mirrors, so the floor is loose, but only saturating them could show that. At 60 peers two
seconds of saturation are 12% of the demand. The peer therefore assumes 1 Gbit/s for a mirror without a signed rate. Behind a faster
mirror, a storm that peers deliver more slowly than that can exceed the floor; a signed rate corrects it. Prefetchers do not count.

**Mixed waits.** The floor is applied to each file. A wait with rare and common files ends with the common ones, so
hurrying the rare ones bought nothing. Benchmarks that give such a job the strict floor count 2 to 5% of a day's jobs above it.

## Mistakes

- Declining the origin's pieces without telling it stalled the origin at its first such piece: it sent 16 MB, and the p50 rose from 15.5 to 18.2 s.
  They are now reported as excluded, and a stall withdraws that.
- The downlink counted as measured whenever the rate stopped growing, also when the schedule itself held it. One case of `slow-holders` took 6.55 s.
  A measurement now needs a full window, and idle mirrors take over the last pieces from slow neighbors: 5.24 s.
- Any pause of the mirrors first excluded common files. A fast mirror that was still ramping beside faster neighbors caused one, and
  `short-lived` took 14.5 s against a floor of 12.9 s. Outside a storm, a fast mirror no longer does: 11.1 s.
  That exception first applied in storms too, and real reference storms took 44 and 54 MB for late waits (seeds 33 and 9203). A missing package
  that pauses common files made it 37 and 41 MB, and no exception in a storm 22 and 35 MB, in single runs on a loaded host. Those last runs recognized
  a storm by the load time, which broke `short-lived` again; it is now 7 downloading neighbors.
- Counting a downlink as measured when its peak is below the schedule's rate saved 2% of the bytes and cost 5% of the p99.
- Without a tracker, files had no answer and passed for common ones. A unit test found that.

## The origin's first copies

`origin-loss-storm` with 60 peers, seed 9115, failed on two files with one requester each, while the origin was half idle. Their peers' inbound
limits were full of pieces that waited at slow neighbors. A content server is now exempt from that limit, and the seed passed. On seed 8102 two slow
downloaders took only what they could forward. An idle origin now says so, and the downloaders of a rare file then take everything. In
the simulator that changes no wait. Inferring idleness from repeated offers cost 4% of the p99.

## Large packages: no gain

354 MB for 35 of 100 peers (seed 8103) takes 463 s against a wire time of 236 s. Uplinks are 70% used, and relays take 4.1 GB to
send each piece about twice, because the mesh spreads a piece faster than one relay repeats it. Leaving the pieces that a relay has offered to that
relay gave 466 s, and also withholding them from other relays 454 s. A partition of the pieces among relays would need a coordinator, and was not built.

## The reference storm's roofline

With 250 peers, seed 8101 has a wire time of 23.0 s and a simulated p99 of 29.3 s. Uplinks idle for 2.2 s in the first 4 s, when little demand has
started and the new files have not left the origin; for 1.7 s on the plateau, at 94%; and for 0.7 s at the end. Wire time + 4 s needs 2.3 s of those.
A steeper pacer, remembered uplinks and the resumed window each changed the p99 of 8 storms by under 2%. The limit for each neighbor gave 1 to 4%.

## Real processes

Commit dd8fa98d alternated with f16bded on seeds 9201 to 9203, which were not tuned on. The three scenarios shared 32 cores, which peaked at
86 to 94%, and four of the six production storms failed the test bed's check of its round trips. Scheduling delay slows the pacers, so these figures are not final.

| Scenario | Version | p99, s | Server MB | Limit, MB |
|---|---|---|---|---|
| `production-storm`, 60 peers | f16bded | 52.8, 49.2, 94.9 | 2,269, 2,326, 7,023 | 236, 313, 351 |
| | Current | 50.4, 49.0, 85.6 | **2,033, 806, 1,873** | |
| `production-installs`, 60 peers | f16bded | 11.7, 10.9, 10.4 | 1,047, 783, 906 | 352, 319, 340 |
| | Current | 11.3, **11.1, 11.4** | **386**, 243, 264 | |
| `storm`, 100 peers | f16bded | 20.1, 30.0, 38.3 | 44, 96, 83 | 50, 170, 63 |
| | Current | **24.4**, 27.3, 38.3 | 45, 107, **97** | |

Single runs on a loaded host: `production-day` with 200 peers sent 501 MB (limit 688) on seed 8101. On a saturated one,
`production-day-prefetch` sent **429** MB (307) and `ephemeral-installs` **821** MB (545).

[The test bed caused most of the following](fast-storms.md).

**The production storm remained a miss**, and the simulator, at 212 MB, does not predict it. Its roofline is 3.8 Gbit/s of uplinks, against the 2 Gbit/s
of the mirrors that the schedule follows. Real peers reached about 1.5 to 2 Gbit/s, because the 300 Mbit/s uplinks stayed under half used. Many waits then fall behind
together, and the mirrors' BBR connections displace the sessions. Besides the attempts above, a later catch-up for downlinks that
have proved fast changed nothing in the simulator, and gave 754 MB on seed 9202. The next step is a trace of a fast uplink's pacer in a real run on an idle host.

Alone on a host (peak 57% CPU), commit f4f3af19 sent **734 MB** against a limit of 340 on seed 9331, in one run; 386 MB were for late waits. The 300 Mbit/s uplinks
peaked at 52%. The mirrors were nearly idle from second 7 to 18, and sent most of their bytes afterwards. Four machines with a downlink of 20 Mbit/s took 49 to 57 MB each,
although others of that class finished as soon with 1 MB. So the schedule probably fails to recognize some full downlinks. That is not confirmed.
