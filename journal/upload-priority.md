# Whom an uploader serves first

**Superseded** by [scheduler-redesign](scheduler-redesign.md).

Once uplinks were full, the p99 depended on the order of uploads. Figures are simulated
(250 peers, geometric mean of p99 over the bound; noise is about 0.05). Rows of one table
share seeds and base.

| Change | Before | After |
|---|---|---|
| Pieces from servers go first; starved peers raise their urgency; more supplements, shared fairly (seeds 1 to 8, not separated) | 1.95 | 1.88 |
| Reported urgency ages as fast as the wait grows; elapsed time weighs 1.5; accepted bytes lower it (seeds 8 and 11 only) | 1.95 | 1.96 |
| Elapsed weight 3 and rarity weight 5 (seeds 1, 2, 8, 11) | 1.91 | 1.84 |
| Delay filter across neighbors, less over-offering, and only scarce blobs report an urgency (seeds 1, 4, 8, 11, not separated) | 1.87 | 1.71 |

Elapsed weight 3 raised seed 11 to 2.25 times the compulsory bytes, because late starters
passed their deadlines, so it is 2.

The last row's main cause was found by adding up the terms for one slow download. The
4 MB file that everybody needs reported a predicted time as high as that of a 20 MB file
with eight slow holders, so the holders split their uplinks between the two.

The first row came from listing completion times by file. A 1.4 MB file with 33 requesters
was complete at one peer after 13 s and at the others only after 19 s: that peer was busy
with a rarer file.

## Changes without a gain

One at a time, on ten seeds, from 1.95: rarity weight 2 (1.98) or 5 (1.95); noise 5 s
(1.95); slow trigger at 7 s (1.96) or 14 s (1.97); fewer (1.95) or more sources (1.99);
three times the relays (1.97). Without relays it was 2.10. On four seeds, from 1.90: a
bonus for receivers with an idle uplink (1.91) or a fast one (1.95).

## What is left

Headers, acknowledgements and control take 10 to 12% of the uplinks, and a peer has
nothing new to send before its own start. For seed 1 that puts the best possible p99 near
15.5 s (a calculation), or 1.7 times the bound, so the goal of 1.5 is out of reach on
traces with little demand. The other tail is a large old file with one or two slow
holders, which the bound ignores and the server budget cannot cover.

## A blocked reader

A download used to turn sequential once apt had waited 10 s for it. On an ordinary day with
a popular 64 MB file (seed 21, 120 real peers) nearly all downloaders did, fast uplinks ran at
30 to 70%, the p99 was 134 s, and one file got no data for 100 s, so the gateway answered 503.
Now only the next 256 KiB go first, and they come from a server after 45 s.
The same trace then had a p99 of 118 s and no failure.

## Last experiments

- A starvation bonus of 25 s for each second of stall scored 1.79 on five seeds; 15 s lowered each p99 by 0.2 to 2.2 s.
- Withholding supplements during a download's first 4 s lowered the server bytes of `old-lists` from 4.8 to 3.0 MB, not to zero. It was not kept.
- On the unseen seeds 201 to 203, the tuning since `baseline` lowered the median by 3 to 5 s and server bytes from 1.7 to 2.3 times compulsory to 1.5, but not the p99. Half a copy of the server budget is unspent while large rare files set the tail. A larger supplement share, one bucket for all trackers, and supplements from the idle origin are untried on this code.
