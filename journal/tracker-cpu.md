# Where a tracker's time goes

## Problem

After [tracker-all-cores](tracker-all-cores.md), 10,000 upgrades a second on 8 cores had a p99 of 905 ms against 200, a peer took up to 24.2 kB,
and nobody had measured the server bytes after a restart of all trackers.

## Profile and roofline

One tracker on 8 cores, 100,000 upgrades within 10 s, on a virtual machine with 32 AMD EPYC cores. 8 cores give 800 µs per upgrade, and a short queue needs about
half of that. The rooflines are estimates: 100 ns for each cache miss that the data requires, and 4 µs for a system call.

| Part | Before, share | After, share | After, µs per upgrade | Roofline, µs |
|---|---|---|---|---|
| Source table: the cover over about 300 candidates | 18% | 25% | 178 | 60 |
| Source table: memberships | 9% | 10% | 73 | 20 |
| Connect requests, about 30: look-ups, encoding, timers | 8% | 11% | 79 | 15 |
| Building and encoding replies | 6% | 3% | 24 | 5 |
| Writes: system calls; TLS and queues | 7%; 6% | 6%; 7% | 46; 50 | 35; 15 |
| Reads: system calls and dispatch; TLS and decoding | 5%; not separated | 7%; 8% | 47; 57 | 20; 15 |
| Garbage collection, with assists | 16% | 5% | 38 | 0 |
| The runtime's scheduler; growing stacks | 5%; 4% | 7%; 3% | 48; 22 | 10; 0 |
| Waits for locks | 0.6% | 0.7% | 5 | 0 |
| Other | | 7% | 52 | |
| All | | | 719 | 195 |

"Before" is 1b49051c with seed 1 and a saturated tracker, whose assists are also counted in the other rows. "After" is the first 14 s of 655f34d8 with seed 9440.
Replication is absent here. It is 4% with three trackers, and about 25% with 15 at an eighth of their size, because it follows the files and not the peers.

## Changes

| Change | Gain by itself |
|---|---|
| **No goroutine for an idle connection.** One epoll set starts a reader, which ends when TLS has no buffered record. | With the next row: 23.5 → 17.4 kB per peer, and collections 16 → 5% |
| Replies, batches and send queues reuse their memory | 24 → 13 kB allocated per upgrade, handshakes included |
| `xsync.Map` instead of `sync.Map`: two cache misses instead of five | Look-ups 7.5 → 3.4% |
| A reader or writer grows its stack once, at its start | 6.9 → 2.5%. The first row had raised it from 2.8%. |
| Connect requests are batched for longer as the load grows | 13.3 → 9.4 writes per peer, together with a correction of the generator, which had made the tracker send each state twice |
| A collection right after each head, and a heap growth of 80% instead of 50% | Not isolated. The storm's garbage should fit between two collections; the p99 did not improve measurably. |
| In a large swarm, the next tracker is dialed after up to 3 s instead of 750 ms | Not isolated, because the run without it failed. After a restart: 1.003 dials per peer, and a p99 of 3.4 and 5.8 s against 7.9 and 12 s in earlier commits. |

| Run | Target | Before | First five changes, seed 1 | All, seed 9440 |
|---|---|---|---|---|
| 10,000 upgrades/s: p99 | 200 ms | 836, 905 ms | 480 ms | **439, 677 ms** |
| Memory per peer | 24 kB | 23.5 kB | 17.4 kB | 19.6, 18.4 kB |
| 200,000 peers, one of three trackers killed: p99 | 500 ms | 535 ms | 405 ms | **511 ms** |
| 15 trackers at an eighth of the size: the busiest one's busiest second | 50% | 71% | **69%** | Not run |

The hypervisor withheld 70 to 102 CPU seconds from each run of the last column, which took 60 to 90 s; it withheld under 9 from those of the column before.
Other runs of the final code with seed 1 had such losses too. With 93 s the p99 was 1.0 s, and with 61 s the 15 trackers peaked at 74%. **With 209 s the single tracker collapsed:**
48,228 peers timed out, and their handshakes left 125,630 announces unanswered. Twice the load that one core can serve did not cause that (p99 7.8 s, no disconnection).

## What stands in the way

The tracker runs at 80 to 90% for the 10 s, so any pause queues announces. It is within four times its roofline, and no part but the cover exceeds 13%. Nearly all of it is cache misses
on the state of 100,000 connections. A p99 of 200 ms needs a third less work: fewer contacts than 65 per upgrade, which costs large files time, or weights that are stored in the samples.
Neither was built.

At an eighth of a million peers, one core also carries the whole replication and each collection, so that run overstates the load of 8 cores. By how much was not measured.

## All trackers restart

The generator has no servers, so the simulator restarts its trackers: peers return within the 33 s window of 67,000 peers per tracker, or when a client needs them to, and each
handshake takes up to 6 s more. Seeds 9440, 9441 and 9442 at 655f34d8:

| Scenario | p99, s: fault-free; restart | Server MB: fault-free | Restart | Limit |
|---|---|---|---|---|
| `storm`, 500 peers, after 2.5 s | 36.1, 17.2, 21.3; 36.7, 20.1, 24.7 | 140, 124, 114 | 160, 155, 138 | 263, 192, 210 |
| `prefetch-storm`, 500 peers, after 5 s | 38.4, 19.9, 26.2; 37.8, 19.8, 26.4 | 53, 65, 64 | 60, 83, 67 | 145, 112, 122 |
| `production-storm`, 150 peers, after 2.5 s | 58.6, 54.6, 35.4; 57.5, 55.4, 34.9 | 200, 445, 202 | 235, **761, 452** | 551, 635, 369 |

With fast idle mirrors, two seeds miss the limit by a fifth. The excess is spare capacity for late waits and rare files, and it lowers the median wait from 18.6 to 15.8 s.
Probably a client that has no contacts for seconds falls behind its speed floor; that was not confirmed. Fallbacks without a lease stay under 4 MB on average.

## Mutants

Of 47 deliberate faults in admission, recovery, failover, eviction and announces, the unit tests missed 15. Four tests lacked an assertion: `TestEffectsOutlastAPeerThatNeverReads`
passed with a blocking write, because simulated time let it time out. The other rules had no test. All 47 now fail a test.
