# Server bytes of a day

## Problem

With 80 real peers, servers sent 357 MB against a limit of 219 with prefetch, and 503 against 328 without. A temporary log recorded for each download its
holders, blocked sources and other downloaders at the tracker's first reply, and its server bytes by reason.

## Where the bytes go

Seed 8104 has 200 peers and a demand of 5,311 MB. It was the worst of the first four, because a new package of 64 MB has a few requesters within seconds.
The roofline is the compulsory bytes plus the allowance, with 5% for headers: 281 MB without prefetch and 253 MB with it.

| MB | No prefetch: before, simulated | After, real | Prefetch: before, simulated | After, real |
|---|---|---|---|---|
| First copy, no holder | 251 | 226 | 226 | 220 |
| First copy again, after the known holder had left | 40 | 0 | 15 | 16 |
| Speed floor: no holder yet, others download | 31 | 36 | 5 | 1 |
| Speed floor: all holders behind NATs | 12 | 0.2 | 3 | 0 |
| Speed floor: 1; 2; 3 connectable holders | 288; 109; 9 | 179; 75; 3 | 25; 5; 1 | 4; 9; 0 |
| Late waits | 42 | 7 | 31 | 6 |
| Supplements; fallback | 56; 0.4 | 0; 2 | 31; 6 | 3; 1 |
| Indexes; trackers | 0.6 | 4.5; 4.7 | 0.4 | 4.3; 5.0 |
| Headers, retransmissions and the rest | 83 | 67 | 35 | 27 |
| **All (limit)** | 922 (755) | 604 (755) | 383 (363) | 296 (363) |

NATs, indexes and trackers are negligible. Files under 250 kB are 85% of the files and under 5% of the repeated bytes. What remains without prefetch is mostly that one
package, 183 MB: clients of 300 and 1,000 Mbit/s want it 5 s apart, before a copy has spread, and their floor is about 4 s. A real day is 720 times longer.

Before the changes, a real day with prefetch (seed 8101) sent 334 MB, against 292 simulated.

## Changes

Simulated with 200 peers, as means of server MB.

| Change, added to those above | Seeds | No prefetch | Prefetch | Cost |
|---|---|---|---|---|
| None | 8101 to 8108 | 796 | 357 | |
| Cached copies | | 662 | 322 | Peers relay 730 and 580 MB more, of a demand of 5,685 |
| No supplement from a lease's renewal, or beside an unlimited grant | | 634 | 299 | |
| The same | 8101 to 8104 | 570 | 271 | |
| A full downlink shows in the offers' delay; the votes | | 508 | 263 | |

The mean p99 stayed within 4% in every step, in both directions.

### Cached copies

Repeated bytes were for files with few holders, often slow or about to leave, and the floor leaves no time to try them: mirrors must start within 1 s on an unknown downlink.
So the holders have to exist before the request. A chain, in which each cache asks the next, costs the first downloader's uplink one copy. It needs no new message:
0.2.1 ignores a relay request without a subscription.

| Variant, without prefetch unless stated | Server MB | Relayed MB | Decision |
|---|---|---|---|
| 5 sources; 7 sources | 631; 626 | 832; 1,141 | 5 |
| Prefer old sessions, whose peers stay longer | 632 against 631 | 861 | no gain |
| Cache only from a file's second requester | 580 against about 540; with prefetch 288 against 271 | 423 against 716 | not kept; it is the choice if peers' traffic matters more |
| A relay counts the sources again before it caches (800 peers, prefetch) | 307 against 298 | 1,628 against 1,786; 762 without caching | kept |

**Peers pay 5 to 17 bytes for each server byte saved.** In `long-tail`, where hardly any file is requested twice, they relay 123 MB and save 2. The cost is four copies of each rare
file, so its share of the demand falls with the swarm's size, as the gain does. On the production archive with 4,000 peers, all relaying is still 12 and 20% of the demand.

**Caching first broke `long-tail` on real processes:** 5 and 3 jobs were above their floor (limit 2), and the p99 was 5.3 and 3.4 s against 0.2.1's 2.5 s. Copies from the earlier generations
had made rare packages common, and so given them the longer floor. The simulator does not play those generations, and missed it. A wait now keeps the strict floor unless one of its packages is common
without cached copies. That seed then passed with a p99 of 2.7 s, and the simulated days changed by under 2%.

### A full downlink

A late wait learned its downlink by filling it from the mirrors, although neighbors usually had filled it. Offers then arrive 300 to 900 ms above their least delay, against
about 50 ms in a storm of slow uplinks.

| Use of that signal | `late_wait` of the day, MB | `short-lived`, p99 (floor 12.9 s) |
|---|---|---|
| None | 43 | 12.2 |
| No mirror requests while it lasts | 17 to 33 | 13.2 to 14.2: the mirrors' own queue stopped them |
| The same, before the first request only | 28 | 12.2 |
| **The schedule stretches to the peak rate, before the first request only** | **9** | 12.2 |

### Votes

With 1,200 peers, trackers refused half of a day's grants beside idle mirrors, which broke the floor. Machines with full downlinks had voted for congestion. They now
abstain: none was refused, and 127 jobs were above their floor instead of 165. Server bytes rose from 494 to 715 MB, because the floor is kept.

[Deferred index announces](fewer-announces.md) had doubled the server bytes of one storm of 2,000 peers. The guess there, a late vote, was wrong: no tracker ever refused. The few late
waits each got more than half a median uplink from mirrors that were 60 to 100% used, and 90% voted "fast". The announces only changed the draw.

| In a storm, "fast" needs | Server MB, seed 1 (limit 407) |
|---|---|
| Half the median uplink, as before | 403 |
| The neighbors' rate | 375 |
| 2; **4** median uplinks | 247; **225** |

The other seeds had 210 to 237 MB, and this one 186 without the deferral. Pausing at that threshold too, and counting a period with a request older than 300 ms as measured,
saved 3 of 74 MB in storms of 100 peers, which is within the noise.

## Discarded runs

These runs of 200 peers saturated their host, with CPU peaks of 96 to 100%: four of commit 6c8a5f19 or 0.2.1 ran at once, and the one with a † ran on a shared host.
Those with a ‡ also failed the check of the idle round trips. No upgrade failed.

| Scenario | Seed | Commit | p50, s | p99, s | Offload | Server MB (limit) |
|---|---|---|---|---|---|---|
| `production-day-prefetch` | 9420 | 6c8a5f19 ‡ | 0.5 | 16.7 | 92.9% | 280 (366) |
| | 9421 | 6c8a5f19 ‡ | 0.7 | 14.5 | 94.2% | 287 (345) |
| | 9422 | 1757e94b † | 0.2 | 24.7 | 93.8% | 250 (321) |
| `production-day` | 9420 | 6c8a5f19 | 2.9 | 19.1 | 86.7% | 526 (702) |
| | 9421 | 6c8a5f19 | 3.4 | 27.3 | 93.4% | 329 (703) |
| | 9422 | 6c8a5f19 | 2.9 | 25.4 | 92.8% | 293 (655) |

[The valid runs](measurements-after-0.2.1.md#a-day-with-idle-mirrors), of commit 37fa102c, sent more on every seed: 0 to 12% with prefetch, and 4 to 33% without. The load and the code both differ,
including the strict floor for cached packages, so the cause is not known. Their host was a virtual machine, whose CPUs waited for physical ones for a total of 615 s in `production-day` 9421,
560 s in `production-day-prefetch` 9422, and 6 to 146 s in the others, of about 6,500 CPU seconds available in each run.

## Bugs found

- A piece that arrived after its download was canceled counted with a negative length in `server_bytes_by_reason`.
- The renewal of a lease counted as a supplement of the whole file once the file had a holder: up to 18 MB for one download.
- Under the strict floor, no mirror took over the last pieces from a slow holder: 1.4 s for 1 MB, against a floor of 1.25 s.
- A sequential client beside the prefetch lost up to two maintenance intervals for each file: 7.3 s, now 5.4 to 5.9 s, against 6 s.

## What remains

- **Mixed waits.** The product gives a rare file the time of the common files in the same wait. The benchmarks give the whole job the strict floor, and count 1 to 11% of the jobs of a day without
  prefetch above it. With 1,000 peers, all 71 were such jobs, mostly on fast downlinks. Keeping that floor means filling the downlink from the mirrors for nearly every upgrade, as 0.2.1 does.
- **The allowance is a loose lower bound.** It credits a downloader's whole uplink from the start of the job that it supplies, even before it has a piece, and charges no latency. No limit was changed.
- **Compulsory bytes follow the trace.** The earlier generations of a real run leave cached copies that the trace does not know, so first copies can be fewer than the compulsory bytes: 117 against 209 MB on seed 9422.
- **A remembered downlink** was not built. Each machine of the benchmark upgrades once, after a history on unshaped links, so no gain could be shown.
- **`small-files`.** Letting outpaced mirrors start at the client's last file took 4.1, 4.3 and 3.7 s against 5.0, 4.6 and 4.1 s, on a loaded host where nginx took 3.6, 3.1 and 2.8 s. It was not kept: two of three runs
  still missed, and the mirror's link stayed busy. Why the pause for outpaced mirrors does not apply there was not determined.
- **Production size** was not simulated. A day on the production archive costs 4 to 7 CPU seconds for each GB, so 200,000 peers would take about 20 CPU hours and 200 GB. Popularity follows the rank, so 5,000 peers on 5,000 packages
  have as many installations of their rarest package as 200,000 on 60,000, and a larger share of compulsory bytes. [A later entry](measurements-after-0.2.1.md#simulated) has both series.

## Offload does not yet rise with the swarm on the production archive

I expected the compulsory bytes to stop growing near the 7 GB that four publishes change, so that 16,000 peers would reach 99%. That was wrong.
`simulate --scenario production-day-prefetch --packages 60000 --archive-size 90GB --mirrors 12 --publish-interval 120s`, without deltas:

| Peers, seed, commit | Demand, GB | Compulsory, GB | Server GB (limit) | Offload | p50; p99, s |
|---|---|---|---|---|---|
| 4,000, 9420, 3c5c0799 | 274 | 5.7 | 8.3 (10.5) | 97.0% | 0.02; 64 |
| 16,000, 8501, ee9055c1 | 875 | 9.8 | **23.4** (22.5) | 97.3% | 0.02; 40 |

The larger run took 93 CPU minutes and 8 GB. Its server bytes were 10.9 GB of first copies, 4.6 for rare files, 2.3 for late waits, 2.0 of fallbacks and 1.3 of supplements.
The compulsory bytes alone are 1.1% of the demand, so no scheduler reaches 99% at this size. Their share halved with four times the peers, but that of the other
bytes rose from 0.9 to 1.6%. Unless it falls again, 200,000 peers stay near 98%. The seeds differ, and the growth was not traced.
