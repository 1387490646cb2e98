# Where the time of a storm goes

One machine can time about 300 real peers, and production has 200,000. Two questions need separate machines:

1. Do the p99 wait and the offload of real processes follow the simulator from 1,000 peers to the largest size available?
2. Where does the time go at that size: to processors, disks and links, or to waiting for other nodes?

## Method

`pkgswarm-bench multi-host`, seed 9401, the reference archive and links, two replicas, three trackers, and real apt on 2% of the peers.
The machines were virtual, in three sites, with round trips of 40 ms inside a site and 80, 110 and 150 ms between them. Their traffic crossed
user-space tunnels on their own cores, and their speeds differ up to twofold. **5,000 peers was the largest size available; production has 200,000.**
Each column is one storm of one run. [The manual](../docs/internals/multi-host.md#where-the-time-goes) says how each row is measured.

| Run | Product | Peers | Peers' machines | Origin and each replica; mirrors |
|---|---|---|---|---|
| A | b414be71, with cgo | 1,000 | 100 with 4 cores | 50 Mbit/s; 12 |
| B | b9360afb | 5,000 | 250 with 8 cores | 183 Mbit/s; 65 |
| C, the control for B | b9360afb | 1,000 | 50 with 8 cores | 50 Mbit/s; 12 |
| D, a repeat of A | 50e41db9 | 1,000 | 100 with 4 cores | 50 Mbit/s; 12 |

The *reference* storm has a third of the machines lagging. In the *all-new* storm nobody lags, so no peer has any file. The *prefetch* storm has no clients.

**The limit** is one copy of the publish over the origin's link, which a majority of three needs, plus the time in which the peers' uplinks
send the demand with headers (the wire time, plus the 5 s of starts where there are clients). A publish is its new packages and about 5 MB of indexes.
The links set this limit: a peer computes and waits for its disk for under a tenth of the time.

## The table

| | Reference, 1,000 (A) | Reference, 5,000 (B) | All-new, 1,000 (A) | All-new, 5,000 (B) | Prefetch, 1,000 (A) | Prefetch, 5,000 (B) |
|---|---|---|---|---|---|---|
| Demand, GB | 10.6 | 53.0 | 4.7 | 23.9 | 7.1 | 89.8 |
| **Limit**, s: copy + uplinks | 5.0 + 20.4 | 1.4 + 20.5 | 5.0 + 9.1 | 1.4 + 9.2 | 5.2 + 13.6 | 2.0 + 34.7 |
| **From the publish's start until 99% are done**, s | 37.8 | 38.7 | 24.9 | 22.5 | 33.1 | 53.0 |
| That over the limit; the same for the last | 1.5; 1.7 | 1.8; 2.2 | 1.8; 1.8 | 2.1; 2.3 | 1.8; 1.8 † | 1.4; 1.6 † |
| p99 wait, s (wire time + 4) | 22.3 (19.4) | 32.6 (19.5) | 11.7 (8.1) | 15.1 (8.2) | | |
| Server MB (limit); offload | 146 (266); 98.6% | 607 (1,110); 98.9% | 56 (139); 98.8% | 174 (529); 99.3% | 42 (105); 99.4% | 83 (947); 99.9% |
| Publish with its replication, s | 12.2 | 4.3 | 10.4 | 4.9 | 10.9 | 6.1 |
| *Seconds after the acknowledgement: 50%; 90%; last* | | | | | | |
| Head known | -0.4; -0.3; 0.1 | -0.4; -0.2; 0.7 | -0.5; -0.5; -0.1 | -0.5; -0.3; 0.4 | -0.9; -0.8; -0.6 | -0.3; -0.1; 0.8 |
| Client started | 2.4; 4.5; 5.0 | 2.5; 4.5; 5.0 | 2.4; 4.5; 5.0 | 2.5; 4.5; 5.0 | | |
| Indexes refreshed | 2.6; 4.7; 5.8 | 2.9; 4.8; 10.1 | 2.5; 4.6; 5.5 | 2.7; 4.7; 7.3 | 0.6; 0.9; 2.9 | 1.4; 1.7; 3.4 |
| First piece | 3.5; 5.6; 8.4 | 4.7; 6.7; 13.0 | 2.6; 4.9; 6.3 | 2.9; 5.0; 8.7 | 1.3; 1.6; 3.9 | 2.9; 3.9; 6.9 |
| Last piece | 17.8; 23.8; 30.9 | 22.4; 28.8; 43.6 | 12.5; 13.7; 15.0 | 14.3; 15.8; 19.2 | 19.6; 20.1; 21.1 | 35.5; 44.1; 51.1 |
| Durable and delivered | 17.9; 23.9; 30.9 | 22.4; 28.8; 43.6 | 12.6; 13.8; 15.1 | 14.3; 15.8; 19.3 | 20.0; 20.5; 22.6 † | 36.0; 44.6; 51.9 † |
| *Single requests, s: p50; p99* | | | | | | |
| Index refresh | 0.18; 1.9 | 0.21; 3.7 | 0.14; 1.1 | 0.15; 2.1 | 0.58; 2.3 | 1.4; 2.5 |
| First piece after it | 0.48; 2.5 | 1.7; 3.6 | 0.26; 0.8 | 0.30; 1.1 | 0.68; 1.2 | 1.4; 2.8 |
| A pipelined package after the previous one | 0.00; 14.8 | 0.00; 18.6 | 0.00; 10.4 | 0.00; 11.9 | | |
| Delivery after the last piece | 0.04; 0.26 | 0.04; 0.27 | 0.04; 0.28 | 0.04; 0.31 | | |
| *Until 90% are done, share of an upgrade waiting for* | | | | | | |
| The head | 0.0% | 0.0% | 0.0% | 0.0% | 0.0% | 0.0% |
| The indexes | 2.3% | 2.9% | 2.3% | 2.9% | 3.4% | 4.0% |
| The first piece | 4.4% | 7.8% | 3.1% | 3.2% | 3.4% | 4.0% |
| **Others' uplinks** | 85.4% | 82.3% | 93.8% | 93.1% | 90.9% | 88.1% |
| Any piece, in gaps of 1 s or more | 5.6% | 5.8% | 0.2% | 0.4% | 0.0% | 2.1% |
| Its own full downlink | 2.1% | 1.0% | 0.1% | 0.1% | 0.0% | 0.5% |
| Commit and delivery, or the benchmark's listing | 0.3% | 0.2% | 0.5% | 0.3% | 2.2% | 1.3% |
| *Meanwhile* | | | | | | |
| **Sending** | 94.6% | 83.4% | 85.3% | 78.6% | 72.5% | 81.7% |
| Receiving | 15.8% | 13.3% | 11.7% | 10.1% | 8.9% | 12.0% |
| Computing | 7.2% | 6.8% | 6.6% | 6.2% | 7.6% | 6.6% |
| Threads waiting for a core | 31% | 22% | 24% | 17% | 38% | 21% |
| On disk | 1.6% | 1.7% | 1.2% | 1.5% | 0.9% | 1.0% |
| *The last 10% (the others)* | | | | | | |
| Mean MB | 18.4 (9.7) | 17.6 (9.8) | 4.9 (4.7) | 5.4 (4.7) | 7.7 (7.0) | 18.8 (17.9) |
| Mean start, s | 4.0 (2.3) | 3.5 (2.4) | 4.2 (2.2) | 3.9 (2.4) | | |
| The last 1%: waiting for a core; share on one machine | 21%; 20% | 91%; 22% | 16%; 10% | 93%; 26% | 210%; 100% | 64%; 16% |

† Without the four prefetches that the checker reported as unfinished; see [Promises](#promises).

## Why the last ones were last

- **More work.** In the reference storm 81 to 91% of the last tenth were lagging machines, with twice the bytes and a late start.
- **A slower machine.** At 5,000 peers, and in the prefetch storms, the last 1% ran on a few machines whose cores were nearly full.
- **Waiting for others.** Run A's fifth storm had a p99 of 34.8 s against a wire time of 21.2 s. A new file of 16 MB with 17 requesters ended
  9 s after the rest, while the peers' uplinks and all servers were nearly idle. The reference storm's maximum was a file of 19.5 MB with four slow holders.

## What stands between the runs and the limit

Reference storm, 1,000 peers: 12.4 s until 99% are done.

| Seconds | Cause | Evidence |
|---|---|---|
| 7.2 | The publish. The origin sends both replicas their copy at once, although a majority needs one. | 68 MB of copies on a full link, then about 1 s of round trips |
| 3 | The ramp. | The uplinks are under 25% full until second 2, and reach 90% at second 6. The prefetch storm reaches it at second 11. |
| The rest | Duplicates (1.6% of the demand), and the end, in which only lagging machines download. | From second 6 to 22 the uplinks are 92 to 99% full. |

The copy was not changed. Sending to one replica first would halve it, but it loses if that replica's link is the slower one, reads a large publish
twice, and moves the second copy into the ramp. Sending each replica half, which they then exchange, avoids all three and needs a new protocol. Neither was built.

## After the changes to the scheduler and the pacer

Run D repeats A's plan on other machines. It differs by all commits between them, and by the build without cgo. Parentheses have A's figure.
The *second lagging* storm follows the two storms with faults.

| | Reference | All-new | Second lagging | Prefetch |
|---|---|---|---|---|
| **Limit**, s: copy + uplinks | 5.0 + 20.4 | 5.0 + 9.1 | 6.2 + 26.2 | 5.2 + 13.6 |
| **From the publish's start until 99% are done**, s | 36.6 (37.8) | 26.6 (24.9) | 45.8 (50.1) | 33.6 (33.1) |
| That over the limit; the same for the last | 1.4; 1.6 | 1.9; 2.0 | 1.4; 1.5 | 1.8; 1.8 |
| p99 wait, s | 22.2 (22.3) | 12.7 (11.7) | 27.8 (34.8) | 20.5 (22.2) |
| Server MB | 139 (146) | 50 (56) | 173 (131) | 39 (42) |
| Publish with its replication, s | 10.5 (12.2) | 11.8 (10.4) | 13.8 (11.8) | 13.0 (10.9) |
| A peer's CPU seconds | 1.36 (1.78) | 0.85 (1.05) | 1.54 (1.98) | 1.34 (1.76) |
| *Seconds after the acknowledgement: 50%; 90%; last* | | | | |
| Head known | -1.0; -1.0; -0.7 | -0.6; -0.5; -0.4 | -0.7; -0.6; -0.3 | -0.4; -0.3; 0.0 |
| Indexes refreshed | 2.6; 4.7; 5.8 | 2.5; 4.6; 5.7 | 2.6; 4.6; 5.3 | 1.1; 1.6; 3.2 |
| First piece | 3.5; 5.5; 7.2 | 2.7; 4.9; 6.2 | 3.2; 5.3; 7.7 | 1.6; 2.2; 4.5 |
| Last piece | 18.5; 23.6; 31.3 | 13.2; 14.1; 16.3 | 21.3; 29.5; 34.7 | 18.0; 18.4; 19.4 |
| Durable and delivered | 18.5; 23.7; 31.4 | 13.3; 14.2; 16.3 | 21.5; 29.5; 34.8 | 18.5; 19.2; 21.7 |
| *Single requests, s: p50; p99* | | | | |
| Index refresh | 0.16; 1.8 | 0.16; 1.2 | 0.12; 1.3 | 1.1; 2.4 |
| First piece after it | 0.52; 2.2 | 0.26; 0.7 | 0.52; 2.1 | 0.52; 1.3 |
| A pipelined package after the previous one | 0.00; 15.3 | 0.00; 10.9 | 0.00; 15.1 | |
| *Until 90% are done* | | | | |
| Waiting for the indexes; the first piece | 1.8%; 4.0% | 2.7%; 2.9% | 1.3%; 3.1% | 6.5%; 2.9% |
| Waiting for others' uplinks; in gaps of 1 s | 88.7%; 3.4% | 93.7%; 0.1% | 90.1%; 3.4% | 87.7%; 0.1% |
| Own downlink full; commit and delivery | 1.8%; 0.3% | 0.1%; 0.6% | 1.9%; 0.3% | 0.0%; 2.8% |
| Meanwhile sending; receiving | 94.9%; 15.6% | 83.5%; 11.1% | 95.3%; 16.9% | 76.8%; 9.5% |
| Meanwhile computing; waiting for a core; on disk | 5.2%; 19%; 1.8% | 4.8%; 20%; 1.7% | 4.9%; 20%; 1.5% | 6.2%; 38%; 1.9% |
| Why the last 1% were last | 60% on one slow machine; all lag | Late starts, and a file of 8.7 MB with 8 requesters | All lag, with 28 MB against 13 | 80% on one slow machine |

The file of 16 MB is no longer the tail, and that storm costs 42 MB more at the servers. The prefetch fills the uplinks at second 7 instead of 11.
The ramp of the storms with clients and the publish did not change, so their p99 still misses wire time + 4 s, by 2.6 to 4.6 s.

## Real processes and the simulator

The reference storm, with `simulate --peers N --seed 9401 --replicas 2` of the same commit. It has the same files, but draws other start times and round trips.

| | p50, s | p99, s | Server MB | Offload |
|---|---|---|---|---|
| 1,000 simulated | 13.5 | 21.2 | 110 | 99.0% |
| 1,000 real, 10 on 4 cores (A) | 15.7 | 22.3 | 146 | 98.6% |
| 1,000 real, 20 on 8 cores (C) | 16.4 | 24.5 | 127 | 98.8% |
| 1,000 simulated, at D's commit | 13.5 | 21.3 | 90 | 99.2% |
| 1,000 real, 10 on 4 cores (D) | 16.2 | 22.2 | 139 | 98.7% |
| 5,000 simulated | 14.4 | 22.2 | 421 | 99.2% |
| 5,000 real, 20 on 8 cores (B) | 19.5 | 32.6 | 607 | 98.9% |
| C, on the quarter of the machines with the lowest CPU use | 15.8 | 22.5 | | |
| B, the same | 18.4 | 25.7 | | |

**Offload follows the simulator within 0.5 points. The p99 does at 1,000 peers (+4 to 5%), and does not at 5,000 (+47%).**

- Most of that is slow machines. In B, fast uplinks were 93% full on machines below 50% CPU, 51% full at 70 to 80%, and 18% full above that;
  in C, 100%, 83% and 55%. The rate controller probably takes the delay of a busy machine for a queue. That is its purpose on a desktop.
- About 3 s remain on the idlest machines, where the simulator predicts 1 s. The first piece came 1.2 s later, and duplicates doubled to 3.5%.
  No run separates the effects of slow neighbors, of the trackers' tunnels (their machines used up to 5.7 of 8 cores), and of the probes below.
- **Probes of stale mirrors grew with peers x mirrors**, which the simulator does not count. In B the mirrors sent 526 MB, of which 153 MB were pieces,
  and their links were full for 4 s. In the all-new storm they sent 106 MB and no piece. [mirror-selection.md](mirror-selection.md#probes-in-a-storm) has the change.

## Faults

Run A, and D in parentheses. A third of the machines skip these storms, so the bound is that of the upgraders' uplinks.

| Fault, in seconds after the acknowledgement | Bound, s | p50; p99, s | Server MB |
|---|---|---|---|
| The origin is suspended at 0, loses power at 2 and restarts at 6. A tracker and 100 peers lose power from 9 to 21. | 20.2 | 32.8; 35.1 (30.2; 34.9). The restarted peers: 38.0; at most 42.4 (35.9; 40.2) | 116 (98) |
| A site with 330 peers, a tracker and four mirrors is cut off from 2 to 34. | 12.3 | Connected: 23; 28.0 (18; 23.9). Cut off: 40.3; 43.5 (39.0; 42.3) | 169 (198) |

The cut-off peers refused `InRelease` until the partition ended, because nothing confirmed their generation. In A one also refused a package, and its client repeated the request.

## Promises

Runs C and D had no violation, in 124,923 and 187,274 events. In the 186,203 and 692,400 of A and B, the checker found none of P1 to P4, and **reported four unfinished prefetches (P5)**. Both causes were the benchmark's:

- In A, the benchmark listed a peer's files after the last piece, found one incomplete, and repeated a listing only after more bytes.
  The peer had every byte by second 20, and its final listing has every file. The listing is now repeated each second.
- In B the run ended 51.9 s after the last acknowledgement. Three peers on one machine at 88% CPU had just received their last bytes.
  Their final listings, under 0.5 s later, have every file.

Some peers with real apt answered it with 504 when no piece arrived at first, and logged that no mirror is reachable. The likely cause is that the mirrors
had no archive when those peers started, and nothing had asked one since. Every such upgrade succeeded.

## Mistakes of the benchmark

- Upgrades used to start a fixed time after the publish. With replicas it takes 4 to 16 s, so the hosts now ask the origin's host for that time.
- Copies to the replicas were first counted at the sender, which includes what its queue drops. The origin's other bytes came out negative.
- After a power loss before the acknowledgement, the origin's host published the new archive under the previous generation's name, and the checker reported 14 false violations.

## Against 0.2.1 with 1,000 peers

The reference storm has 1,000 peers on separate machines, and its p99 must never exceed that of 0.2.1 on the same seed. One host saturates at about 250 peers,
and the simulator has only the current scheduler. **Is the p99 at 1,000 peers no worse than that of 0.2.1, and at what server bytes?**
The smallest run that answers this has 10 peers on each of 100 machines with 4 cores, and one storm for each version on three new seeds.

Commit aff1ad457 and 0.2.1 (f16bded) alternated on the same machines, in the order of the table. Both were built without cgo. The plan was
`multi-host prepare --seed SEED --storms 1 --settle-time 20s --interval 60s --apt-count 20`, with three trackers, 12 mirrors, the round trips above and no replicas,
which 0.2.1 lacks. No upgrade failed, and the checker found no violation. The CPU of all machines together peaked at 68 to 74%, and at 73 to 85% with 0.2.1.

| Seed | Demand, GB | Version | p50, s | p99, s (limit) | Maximum, s | Server MB (limit) | A peer's CPU, s |
|---|---|---|---|---|---|---|---|
| 9501 | 12.5 | Current | 16.9 | **25.5** (23.0) | 31.5 | 165 (333) | 1.4 |
| | | 0.2.1 | 18.0 | **26.4** | 29.1 | 166 | 1.8 |
| 9502 | 16.4 | Current | 20.8 | **34.8** (30.7) | 39.2 | 182 (373) | 1.8 |
| | | 0.2.1 | 25.3 | **35.9** | 39.2 | 224 | 2.3 |
| 9503 | 14.9 | Current | 21.0 | **30.8** (27.6) | 32.2 | 183 (359) | 1.6 |
| | | 0.2.1 | 22.5 | **31.3** | 35.7 | 204 | 2.0 |

**The p99 is lower on all three seeds, by 2 to 3.5%, and still 2.5 to 4.1 s above its limit.** Each row is one run, and the current version always ran first.
No run was repeated and the differences are about 1 s, so this shows no more than that the p99 is not worse. The maximum of seed 9501 is worse.
The p50 is 6 to 18% lower, and duplicates are 230 to 330 MB instead of 390 to 500.

The simulator's p99 for these seeds is 25.4, 34.5 and 30.6 s, within 1%. Its server bytes are 131, 161 and 257 MB, and its p50 is 2 to 3 s too low.
