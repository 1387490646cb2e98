# Ranking uploads by each blob's supply

**Superseded** by [scheduler-redesign](scheduler-redesign.md).

**Problem.** Large files with few holders set the p99, in real runs 3 to 4 s later than in the
simulator. A trace of every upload showed that their holders spent 25 to 50% of their uplinks on the
4 MB file that anybody could send. [upload-priority.md](upload-priority.md) has the earlier scheme.

Simulated figures are geometric means over 8 seeds of 250 peers, with noise of about 2%.

## Decision

The downloader, which knows the tracker's counts, reports a scarcity for each blob. It adds to the
upgrade's urgency. The old rarity term counted only subscribers, so a file with 167 holders passed as rare.

| Version | p99 / bound | p50 / bound | Maximum / bound |
|---|---|---|---|
| Before | 1.68 | 1.42 | 2.78 |
| No rarity term | 1.78 | 1.36 | 2.98 |
| Least laxity from the remaining bytes alone | 1.79 | 1.23 | 2.78 |
| The same, doubled, with a small rarity term | 1.63 | 1.27 | 2.71 |
| Scarcity (one seed differs) | 1.64 | 1.30 | 2.48 |

My first version reported before the tracker had answered. Every late starter then claimed 92 s for the
most common file, and the real p99 of seed 1 stayed at 19 s. With that fixed, and the changes in
[relays.md](relays.md) and [supplementary-leases.md](supplementary-leases.md), it was 17.7 s.

## Parameters

One-at-a-time trials were lost in the noise. Three scans of 271 to 444 runs drew every parameter at
random from two values, and a linear fit gave each one's own effect (standard error 0.3 to 0.6%).

| Change | p99 | p50 |
|---|---|---|
| Origin access for 20 instead of 10 peers (16 is used, because 20 overflow the replicated sample) | -2.2% | -1.7% |
| Accepted bytes lower the urgency 4 times as much | -2.3% | -2.3% |
| Small blobs get 6 instead of 2 s | -1.9% | -0.4% |
| Elapsed time weighs 4 instead of 2 | -1.2% | -2.3% |
| Median instead of lower quartile in the delay filter | +4.0% | +4.5% |
| No relays for blobs of 5 to 9 MB | +4.4% | -0.3% |
| A bonus for an idle uplink (removed) | +0.3% | 0.0% |
| One receipt for two pieces (kept for its CPU time) | -0.3% | -0.1% |

A bonus for each halving of the remainder below 8 MiB, with more weight on long remainders, lowered the
p50 by 7% at an equal p99. Stronger forms gained up to 12% and raised the p99 by as much.

## The delay filter

Real pacing rates were 1.6 times the link rate. I guessed that the delay bases were wrong, but a shared
clock showed them right to 1 ms. The minimum over 8 neighbors read 21 ms while the true median was 48.
A quantile near the median lowered the piece latency from 0.70 to 0.54 s and duplicates from 26 to
11 MB (one real run each). The lower tertile is the compromise with the scan.

## Failure: forwarding trees

The origin sends the 4 MB file by second 2, but some pieces have only 4 copies until second 7, so nobody
finishes early. They sit at the first few starters, which are overloaded and forward to each other.

| Attempt | p99 / bound | p50 / bound |
|---|---|---|
| Base | 1.64 | 1.30 |
| A hop count; each holder forwards twice at top priority (commit e53fa74; 8 settings) | 1.71 to 1.97 | 1.30 to 1.39 |
| The same with back pressure, late starters first, or 32 origin sessions | 1.68 to 1.76 | 1.34 to 1.43 |
| A later base, on 5 other seeds | 1.73 | 1.19 |
| Ignore urgency for such pieces, or admit fewer (5 settings) | 1.74 to 1.76 | 1.11 to 1.17 |

I took this for the main reason for the median. [short-upgrades-first.md](short-upgrades-first.md) shows that it was not.

## Smaller experiments

| Change | Result |
|---|---|
| A download without subscribers takes only 96 KiB from the origin in its first 0.5 s, and scarce pieces gain priority with age (kept; not separated) | Simulated p99 of seed 25 fell by 2.3 s; those of seeds 12 and 14 rose by 0.6 and 0.5 s |
| Rare blobs of at most 32 KiB go first (kept) | Real `old-lists` took 0 instead of 3.5 kB from servers, one run each |
| A steeper urgency above 5 or 8 MiB remaining (three settings, rejected) | Simulated p99 was 1.71 to 1.77 x bound; single seeds changed by -1.2 to +0.5 s |
| No yielding: a delay target of 2 s (rejected) | Real p99 of seed 404 was 35.7 against 27.1 s, and received bytes 1.20 against 1.11 x |
