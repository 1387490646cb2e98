# Fewer announces

## Problem

The tracker's load generator sent two announces per upgrade. It now replays what the scheduler sends in the simulator
(`trackerload.Record`), and that was 14 to 38. Every online peer also announced twice within a second of a head.

Announces per machine before the change, by their main content. Simulated, seed 1.

| Storm | All | Index | First request | Completions | Wait reports | Supplements | More contacts | Renewals, mirror misses |
|---|---|---|---|---|---|---|---|---|
| Reference, 250 peers | 15.1 | 2 | 1 | 6.5 | 3.8 | 0.8 | 0.4 | 0.6 |
| Reference, 2,000 peers | 13.8 | 2 | 1 | 7.1 | 2.8 | 0.7 | 0.0 | 0.1 |
| 60,000 packages, 500 peers | 37.6 | 2 | 1 | 8.6 | 11.0 | 5.1 | 2.8 | 6.9 |

The roofline is 2: the request, and the end of the wait with the completions. The target was a fifth.

## Options

| Change | Gain, 60,000 packages | Gain, reference at 250 |
|---|---|---|
| Completions go with the next announce, or at the end. Only the end of a lease keeps its 2 s. | 8.1 | 5.9 |
| Only seeds announce an index update; the others take it from their idle sessions | 1.7 | 1.7 |
| Mirror misses go with the next announce; every announce renews the leases, and one is forced after 7 s, not 4 | 3.8 | 0.3 |
| Late downloads ask again together, after half a load time, or at once in a stall of 0.7 s | 8.2 | 1.3 |
| The same, with the scheduler's own stall time | 2.0 | 0.3 |
| The same, after a whole load time, or half the upgrade's age in a stall | 3.2 | 0.4 |

The first four rows were measured in one run and are separated by content. Not built:

- **Index contacts with the head.** An idle peer already keeps 24 sessions, whose ends need the same index. Pushed contacts would
  add handshakes, and the tracker does not know a peer's architecture. Only the choice of the first requesters was missing, and a hash of the ID makes it.
- **Leases that last longer as they age.** Renewals follow the number of files, not of peers: 2.6 per upgrade at 500 peers
  with 1,200 new files, and 0.1 at 2,000 peers with 100.

## Result

| Storm | Before | After | Share |
|---|---|---|---|
| Reference, 250 peers | 15.1 | 5.3 | 35% |
| Reference, 2,000 peers | 13.8 | 5.0 | 36% |
| Prefetch, 250 peers | 12.8 | 3.7 | 29% |
| 60,000 packages, 500 peers | 37.6 | 10.6; 9.2 after later changes of the scheduler | 28%; 24% |
| Index announces of an idle peer in a large swarm | 2, and a completion | 1/16, and 1/32 | 3% |

**The fifth is missed.** At 2,000 peers it would be 2.8, and 3.0 of the remaining 5.0 are wait reports: a peer that uses mirrors
renews its grant and votes every second. Fewer votes would delay the refusal that protects the mirrors, so that interval stays.
One of the prefetch's 12.8 was an error of the simulator, which let a prefetch await its indexes.

Waits and server bytes, as geometric means over seeds:

| Scenario (peers, seeds) | p50, s | p99, s | Server MB |
|---|---|---|---|
| `storm` (150, 16) | 14.6 → 14.5 | 24.1 → 24.2 | 105 → 105 |
| `storm` (1,000, 3) | 13.8 → 14.0 | 21.6 → 21.9 | 240 → 250 |
| `prefetch-storm` (100, 8) | 16.9 → 16.8 | 28.9 → 28.8 | 56 → 57 |
| `random` (100, 12) | 4.3 → 4.3 | 16.1 → 16.2 | 97 → 98 |
| `nat-storm` (100, 8) | 17.6 → 17.7 | 25.4 → 25.3 | 116 → 116 |
| `large-package-storm` (100, 8) | 22.3 → 22.5 | 69.7 → 71.5 | 413 → 406 |
| `partition-storm` (100, 8) | 20.3 → 20.6 | 40.2 → 41.2 | 111 → 113 |
| `ordinary-day` (100, 4) | 7.1 → 7.4 | 20.5 → 19.8 | 203 → 200 |

Undoing one of the three groups of changes in the first row moved p99 by under 1% and the bytes by under 4%. `random` had 49 waits above the speed floor instead of 36.

**One seed is clearly worse.** With 2,000 peers, seeds 1, 2, 4 and 5 had 377, 215, 210 and 237 server MB, against 186, 212, 237 and 262 with the three groups undone. p99 was within 2%.
In seed 1, only undoing the deferred index announces removes the excess. All of it is spare mirror capacity for late waits (308 MB against 122), which also lowers p50 from 14.4 to 12.8 s.
The likely cause, not confirmed: the tracker's limit of waiting clients is a quarter of their number at the first vote for congestion, so a later vote lets grants resume before the storm ends.
That guess was wrong: [the day's entry](production-day.md#votes) has the cause and the fix.

## Two tests depended on one draw

Any change of the source table redraws its random choices. With ten other seeds for the *unchanged* table,
the `shared-router` row of `TestSchedulerIsNoSlowerAndUsesServersNoMore` failed 8 times and `TestStormsBesideIdleMirrorsFinishMostlyFromPeers` 5 times.
The first limit was below its mean, and is now 15% above it, as the other rows are. The second test has six seeds instead of three, with the same limit for their sum and
the same share that may exceed their own.

## Standing grants

Most of the remaining wait reports renewed an unlimited grant and had no vote. The tracker now revokes such a grant, so the peer renews it by itself.

| Variant | Announces, reference storm | Server MB in 48 storms of 40 peers |
|---|---|---|
| Before | 4.6 at 400 peers; 5.2 at 250 | 17.2 |
| A revocation makes the peer ask again | 3.9 at 400 | 19.3 |
| A revocation is the refusal itself | 3.4 at 400 | 19.3 |
| + a report if more contacts are due; or if the grant has expired | 3.9; 4.4 at 250 | 19.0; 18.9 |
| + a report if any completion is pending; or one of a file with few sources | 4.9; 4.2 | 17.0; 17.2 |
| **+ a report if the end of a lease is pending** | 3.9 | 17.6; on 96 other seeds 19.0 against 19.8 |

The first guess for the extra bytes was the missing round trip. The cause was that renewals had carried completions, so the tracker knew a first holder a second sooner.
Waits and bytes of the chosen variant, as geometric means:

| Scenario (peers, seeds) | p50, s | p99, s | Server MB |
|---|---|---|---|
| `storm` (150, 8) | 14.6 → 14.6 | 23.2 → 23.4 | 97 → 95 |
| `production-storm` (60, 6) | 16.0 → 16.2 | 45.0 → 45.0 | 368 → 347 |
| `random` (100, 12) | 4.1 → 4.2 | 16.9 → 16.8 | 100 → 101 |
| `ordinary-day` (100, 3) | 6.2 → 6.4 | 16.4 → 17.0 | 175 → 177 |

Announces per machine with seed 9440. 10fd2f22 precedes every change on this page, and its simulator counts announces, which that of f16bded does not.

| Storm | 10fd2f22 | 655f34d8 | Share |
|---|---|---|---|
| Reference, 2,000 peers | 17.0 | 3.4 | 19.8% |
| Reference, 250 peers | 17.0 | 4.0 | **24%** |
| Prefetch, 250 peers | 14.6 | 4.1 | **28%** |
| 60,000 packages, 500 peers | 29.6 | 8.4 | **29%** |

The fifth is met only by the largest swarm. In the others, the ends and renewals of leases follow the number of new files, which few peers share.
