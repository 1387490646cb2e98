# Random workloads, and what the simulator must model for them

## Problem

The scheduler of b9e6a2a was tuned on one storm. Nothing measured it with other link mixes, with firewalls that defeat
hole punches, or outside storms, and the simulator could play only one publish with every peer online and current.

## Drawing the workload

| Draw | Result | Kept |
|---|---|---|
| Downlinks log-uniform from 1 to 25 times the uplink; fresh installs of all base packages in three quarters of the seeds | The slowest downlink set the bound in all six seeds examined, from 41 to 1,585 s. b9e6a2a was within 1.5 x bound + 5 s on 10 of 12 seeds, because one slow install hid every other delay. | No |
| Downlinks uniform; fresh installs only of files up to 256 KiB, in half of the seeds | b9e6a2a meets every limit on 19 of seeds 1 to 40 | Yes |

The bound had assumed that unreachable machines never trade with each other. It now lets punchable ones do so. The
reference storm's bounds did not change (seeds 9081 to 9084: 11.3, 17.9, 18.7 and 15.7 s).

## The reference with mirrors alone

A real run of stock apt takes up to hours when the mirrors are small, so the speed floor uses a fluid model unless it
could decide the verdict. The model shares each mirror max-min fairly, and adds round trips and slow start.

| Seed | Model's p99 | Real p99 |
|---|---|---|
| 302 | 111.4 s | 113.5 s |
| 307 | 35.5 s | 33.8 s |
| 309 | 130.5 s | 141.1 s |

Stock apt waits until its mirror has the generation. The earlier `nginx` baseline had it at once, and used the origin too.
That is not the same trace, and a swarm whose origin is small could not match it.

## The simulator

The old HTTP model gave each response a fixed window from the client's bandwidth-delay product, in one unbounded queue
at the server. A fast client then gets a larger share than TCP gives it, and a scheduler that backs off when a mirror slows down
would have been tuned on that. Responses now take turns in a queue of 100 ms, and shrink their window at a full downlink.

A 250-peer storm costs 8 CPU seconds, of which the event handlers of the scheduler take three quarters. A faster event queue was therefore not worth writing.

b9e6a2a's scheduler, simulated and with real processes. Each real run had an otherwise idle 8-core virtual machine, once.
All but seeds 302, 308 and 309 saturated it for some seconds, and seed 307 so much that its times are not valid.

| Seed | Holder-aware bound | Real p50 / p99 | Simulated p50 / p99 | Server MB, real; simulated |
|---|---|---|---|---|
| 301 | 15.8 s | 2.5 / 21.3 s | 2.2 / 17.9 s | 146; 120 |
| 302 | 61.5 s | 14.3 / 110.0 s | 17.4 / 88.4 s | 391; 373 |
| 305 | 126.0 s | 10.5 / 144.3 s | 8.6 / 138.5 s | 170; 151 |
| 306 | 0.1 s | 2.4 / 7.9 s | 2.1 / 6.3 s | 47; 42 |
| 307 | 9.9 s | 18.6 / 35.1 s | 6.8 / 18.9 s | 214; 156 |
| 308 | 31.6 s | 4.2 / 38.9 s | 3.8 / 34.0 s | 48; 44 |
| 309 | 16.2 s | 2.5 / over 108 s | 2.5 / 117.4 s | 245; 232 |
| 310 | 68.7 s | 115.2 / 164.0 s | 65.0 / 127.6 s | 91; 64 |

Without seed 307, the simulated p99 is 4 to 22% too low. The error is largest on seed 310, whose origin has 1.7 Mbit/s for 219
peers. The probable cause is that simulated sessions lose no packets at a full queue.

## b9e6a2a on the new scenarios

Real processes, one run each on the same machines.

| Scenario | Stock apt | b9e6a2a |
|---|---|---|
| `slow-holders`, seed 0 (large-1x2-to-100) | 8.59 s | over 84 s |
| `slow-holders`, seed 4 (large-3x20-to-100) | 8.61 s | 15.08 s |
| `slow-holders`, seed 11 (large-30x20-to-1000) | 1.86 s | 3.33 s |
| `slow-holders`, seed 12 (small-1x2-to-100) | 1.12 s | 24.70 s |
| `slow-holders`, seed 16 (small-3x20-to-100) | 1.09 s | 3.06 s |
| `slow-holders`, seed 23 (small-30x20-to-1000) | 0.67 s | 1.78 s |
| `slow-holders`, seed 24 (update-1x2-to-100) | 1.79 s | 24.57 s |
| `slow-holders`, seed 28 (update-3x20-to-100) | 1.84 s | 5.26 s |
| `slow-holders`, seed 35 (update-30x20-to-1000) | 1.00 s | 3.77 s |
| `long-tail`, seed 301 | p99 2.6 s | p99 8.5 s; 12 of 200 jobs above the speed floor |
| `short-lived`, seed 301 | p99 10.1 s | p99 38.0 s |
| `fast-holders` | 25.7 s | 26.0 s |
| `lan-holders` | | 9.7 s. The 27 s once seen on a LAN without multicast did not recur behind this NAT router. |
| `sequential-files` | | 0.61 s each |
| `limited-mirror` | 6.1 s | 7.0 s, with all of the bytes from the origin |
| `slow-link`, 128 kbit/s | 65.7 s, 1.2 MB sent | 99.6 s, 3.9 MB sent |
| `fast-link` | 0.74 s | 3.5 s |

## What only real processes showed of the new scheduler

| Commit | Finding | The simulator |
|---|---|---|
| 6c77457 | Without the poller, 100 peers used 138 CPU seconds instead of 77, and the p99 rose from 23.0 to 27.2 s. | Has no CPU time |
| 7fdbc7a | On seed 310, 13 upgrades failed. The origin emitted 87 MB into a link that could carry 45. At af49d0e one failed with 120 peers, and at eedc49d none. | Showed a longer p99 (175 s) but no failure, also after it gained the pool's stall timeouts |
| eedc49d | `fast-holders` took 154 MB from the mirror, against 18 MB at 7fdbc7a. The cause was not traced. | Shows 17 MB |
