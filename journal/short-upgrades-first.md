# Short upgrades first

**Superseded** by [scheduler-redesign](scheduler-redesign.md).

**Problem.** The median wait was 0.5 to 0.65 of libtorrent's, and the target is 0.5. A machine that needed
6 MB waited as long as one that needed 25 MB. [scarcity-priority.md](scarcity-priority.md) blamed first
copies that stall at the earliest starters. That was only a part of it.

Figures are **simulated** geometric means over seeds 1 to 4, 8 and 401 to 403 at 250 peers, as multiples of the bound.

## A defect of the origin

A trace of every piece's copies showed that on two seeds the origin sent the last pieces of the 4 MB file
after 17 and 22 s, although the rest had left by second 3. It stops repeating pieces after 1.125 copies, but it
did so by marking *every* piece as sent. Repetitions had used up that allowance, because a
recomputation dropped the reservations of unanswered offers. The whole swarm then waited for the fallback deadline.
With both fixed, the origin sent 276 instead of 337 pieces of that file, and p50 fell from 1.18 to 1.13.

## Oracles

Before building anything, I gave the simulated peers perfect knowledge, one kind at a time.

| Knowledge | p99 | p50 |
|---|---|---|
| None | 1.63 | 1.13 |
| Every piece's true copy count, for rarest-first | 1.64 | 1.09 |
| The same, to forward a piece first until it has 8 copies | 1.61 | 1.12 |
| Until it has 24 copies | 1.65 | 1.09 |
| The same, preferring fast receivers and ignoring their urgency | 1.67 | 1.04 |
| **Whether the upgrade is in the smaller 55% of the storm** | 1.64 | **0.89** |

Better piece statistics are worth little. The earlier bonus for a small *remainder* also helped long upgrades
near their end, which cost p99. A bonus by the rank of the *total* size does not.

## Decision

Each peer tells each neighbor its upgrade's size once (about 4 bytes), and ranks itself among those reports. A fixed
size threshold would fit one workload only. The bonus fades between the ranks 0.55 and 0.7. Scarce pieces also prefer fast receivers.
On 26 other seeds, p50 fell from 1.09 to 0.85 and p99 stayed at 1.62. Server bytes rose from 1.56 to 1.65 times the
compulsory ones, probably because long upgrades look slow for longer and ask for supplements.

That bonus of 26 s cost up to 9% of the p99 on light traces, and was too small for heavy ones. It is therefore the
time of the neighbors' mean upgrade at a fixed rate (14 traces, three of them with delay):

| Rate | p99 | p50 |
|---|---|---|
| No bonus | 1.60 | 1.38 |
| 900 KiB/s | 1.64 | 1.14 |
| 600 KiB/s | 1.65 | 1.04 |
| 400 KiB/s | 1.67 | 0.96 |
| **600 KiB/s, fading between the ranks 0.45 and 0.62** | 1.63 | 1.03 |

So the p99 pays 2% for a quarter of the median. A scarcity that rises faster for files with few downloaders
(four settings, 16 traces, half of them overloaded) moved the p99 by at most 1%.

## What did not lower the p99

| Change | p99 | p50 |
|---|---|---|
| A bonus of 20 s (the first version) | 1.67 | 0.95 |
| True least laxity (remaining bytes at 0.9 MB/s), bonus 45 s | 1.71 | 0.84 |
| Remaining bytes at 0.6 MB/s, bonus 70 s | 1.77 | 0.87 |
| Elapsed time weighs 7 instead of 4 | 1.71 | 0.87 |
| Half the scarcity, noise and load terms | 1.76 | 0.80 |
| A relay takes a piece that only 2 subscribers lack (26 seeds, base 1.63) | 1.63 | 0.85 |
| Twice the starvation bonus, or 4 s before a stall counts (other seeds, base 1.78) | 1.78 to 1.79 | 1.02 to 1.04 |

A scan of 27 parameters in 264 runs found no effect on the p99 above 1.3%.

## Why little is left

For seed 402 (bound 10.3 s, simulated p99 17.3 s):

| Item | Seconds |
|---|---|
| Bound | 10.3 |
| The costliest 1%, which the bound omits but the uplinks still carry, and servers that may not use all their capacity | 0.6 |
| Headers, acknowledgements, handshakes and control | 1.8 |
| The first 4 s. Peers that have started cannot download faster, and lagging peers have nothing to send. A perfect rate controller would save about 0.35 s. | 2.0 |
| Idle uplinks afterward (3%) | 0.5 |
| The last 2 s, when too few downlinks remain to fill the uplinks | 0.9 |
| Imperfect order | 1.2 |

The second to fifth rows come from the uplink counters; the last two are a fluid-model calculation and the remainder.
The goal of 1.5 times the bound allows 5.2 s above it. Those costs hardly depend on the demand, so the goal holds
only on traces with a bound above about 16 s.

## Urgency at the origin

When the origin's uplink is the bottleneck, it sent large unpopular files last, however long their downloaders had waited.
On 16 traces, half of them with five times the changes and starts over 30 s, a weight for the receiver's urgency gave a
p99 of 2.20 (none), 2.14 (0.2), 2.11 (0.5) and 2.15 (1) times the bound; it is 0.4. Adding the blob's scarcity too was
worse (2.24 and 2.31 against 2.25). Indexes are exempt, or a second publish would wait for the first one's storm.

That form cost 3% of the p99 and 0.09 copies with 1,000 peers and delay (1.93 against 1.88, six seeds), because it also
reordered the first seconds. Only the urgency above 60 s counts now: 1.90 there, and still 2.11 on the 16 traces.

## On real processes

Single alternating runs of 0cd539d and 478e45b, which differ in many other changes too:

| Seed | p50 before, after | p99 before, after |
|---|---|---|
| 401 | 16.6, 13.6 s | 29.7 (with 2.47 copies from servers), 34.0 s (1.80) |
| 403 | 32.9, 26.0 s | 39.9, 42.4 s |
| 402 (a noisy host, worse for the first run) | 13.2, 11.7 s | 21.3, 17.0 s |
| 402 with `--access-routers` | 13.4, 12.5 s | 18.1, 17.7 s |
| 402 with delay (the first run had a noisy host) | 15.3, 13.7 s | 21.7, 18.8 s |
| 4 with delay | 15.5, 14.4 s | 22.1, 23.7 s |

The median fell by 7 to 21%, less than in simulation, and the p99 did not improve. `ordinary-day --seed 21 --peers 120`
went from 91 to 112 s, on a busy host and before the origin used urgency. Small groups that share a rare new file set its tail.
