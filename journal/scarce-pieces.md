# Scarce pieces, and equal upgrades

## Problem

With 1,000 real peers and nobody lagging, the p99 was 12.7 s against a limit of 8.1 s. Nearly all machines [ended together](where-the-time-goes.md), between
seconds 13.2 and 14.1, although they had started over 5 s. The first starters were the p99, despite their priority.

A trace of every piece in a simulated storm (1,000 peers, no lag, two replicas, seed 101) shows why. The servers had sent every piece by second 6.

| Second at which a piece of the 4 MB file had | 1 copy | 2 | 4 | 16 | 200 |
|---|---|---|---|---|---|
| The earliest piece | 1.6 | 1.8 | 1.9 | 2.1 | 2.6 |
| The median piece | 3.4 | 4.8 | 5.9 | 7.3 | 11.0 |
| The latest piece | 5.2 | 8.5 | 10.1 | 12.1 | 15.5 |

Other files had pieces with one copy until second 13. Only the first receiver of a piece preferred it, and it sent some pieces six times before it sent
others once. No upgrade could end before its slowest piece had spread.

The second cause is the bonus of the smaller half of the upgrades. Among upgrades of nearly equal size, it only delays the other half.

## The design that was tried

It is the commit "Try spreading new pieces in a binomial tree", which the next one reverts.

- An offer carries the number of times that its pieces' copies have doubled. Sender and receiver both continue from that count, up to 3 to 5, and the
  lowest count goes first. A false count can only reorder four uploads of a verified piece.
- Fast uplinks get those pieces first.
- The bonus of a short upgrade fades out between 75 and 100% of the size at the 80th percentile.

## Measurements

All are simulated, with about 50 seeds for each column. Each seed ran the previous scheduler, a random draw of seven two-valued parameters, and its complement.
Cells have the change of the p50, the p99 and the server bytes in percent. Standard errors are 0.3 to 0.7 for the storms' waits (1.8 for the p50 of `production-storm`),
about 1 for `random`, and 0.6 to 1.6 for bytes.

| | No lag, 500 peers | Reference, 600 | Reference, 100 | `production-storm` | `random` | `production-day` |
|---|---|---|---|---|---|---|
| Mean of all draws against the previous scheduler | -2.2, -4.2, +2.4 | -1.1, -0.7, +3.1 | -0.4, -0.1, +1.1 | +0.3, -1.0, -0.1 | -1.1, -0.9, -0.2 | +0.6, 0, 0 |
| Doubling counts alone: that, less half of the next two rows | -4.0, -1.6, +3.2 | -2.0, -0.6, +2.4 | 0, 0, +0.1 | +3.6, -0.2, -1.0 | -1.4, -1.4, +1.6 | +0.8, +0.4, 0 |
| Fast uplinks first | -0.7, -1.0, +0.5 | -1.0, +0.6, +0.4 | -2.0, 0, -0.3 | -4.4, 0, +1.6 | -0.3, +0.9, -2.0 | 0, -0.8, +0.2 |
| The bonus fades, from 50% | +4.3, -4.2, -2.1 | +2.7, -0.8, +1.0 | +1.3, -0.3, +2.3 | -2.2, -1.5, +0.1 | +0.8, +0.1, -1.5 | -0.3, -0.1, -0.2 |

Fading from 50% raised the p50 of `slow-storm` by 9% (60 peers, 10 seeds). From 75% it is 2%, with 1% less p99 and 7% fewer server bytes, so that commit has 75%.

| No lag, 500 peers, seeds 102 to 106 | p50, s | p99, s (limits 9.4 to 12.5) | Server MB |
|---|---|---|---|
| Before | 11.40 | 14.53 | 48.1 |
| After | 11.34 | 13.86 | 50.1 |

| Other checks, before; after | p50, s | p99, s | Server MB |
|---|---|---|---|
| `nat-storm`, 60 peers, 6 seeds | 19.4; 19.3 | 27.2; 26.7 | 67; 70 |
| `large-package-storm`, 30 peers, 6 seeds | 25.6; 24.4 | 44.9; 46.1 | 115; 115 |
| `fresh-installs`, 30 peers, 6 seeds | 27.2; 27.2 | 31.3; 30.6 | 125; 125 |
| `shared-router` of the regression test, 36 seeds | 9.4; 9.3 | 12.1; 12.0 | 10.2; 10.5 |
| The same on that test's three seeds (limit 11.8 MB) | 7.0; 6.8 | 10.4; 10.5 | 10.8; **12.6** |
| Real reference storm, 100 peers, seed 301; up to 8 doublings, fading from 50% | 15.3; 15.6 | 21.1; 22.6 | 57; 60 |
| Seed 302, fading from 50%; both runs saturated their host | 18.7; 18.2 | 25.3; 24.7 | 54; 54 |

## Decision

**It was not kept.** The regression test fails with it, and no real run has confirmed a gain. It deserves another look in a swarm of many thousands, where
a piece needs more doublings. **The gain is about 5% of the p99 where nobody lags, for 3 to 4% more server bytes. The reference storm's p99 gains 1% at most, and both still miss their limit.**
There the uplinks are full until the end, so a better spread only changes the order.

## Other attempts

| Attempt | Result |
|---|---|
| Up to 8 doublings; one for each 3 subscribers; 10 instead of 4 s for each | p99 0 to +1.3% each |
| No fixed bonus from the third doubling | No change |
| A credit of at least 48 KiB | No change |
| A startup gain of 0.5, and offers for 1.7 instead of 1.25 times the rate | p99 -0.4% without lag (5 seeds) |
| Late starters get no bonus, so that their short upgrades fill the idle uplinks at the end | Reference storm, 250 peers: p99 -0.2 to -0.8 s on 7 seeds and +4 s on one, for 2 s of p50 |

The two rounds of index downloads were not changed. Saving one needs a head that names apt's indexes, for about 0.5 s where nobody lags.
In the reference storm only the machines that start in the first second could use that time.
