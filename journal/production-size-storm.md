# The storm of 50,000 peers

**Problem.** With the production archive, 580 of 50,000 simulated upgrades did not finish in 150 s, servers sent
8.2 x the compulsory bytes, and 28 honest peers were banned. The bound was 24.5 s.

All figures are **simulation** with `--round-trip 40ms,150ms` and seed 41, one run each, unless stated.
The main branch's upload ranking changed during this work, so compare only within a table.

## Method

2,000 peers with the production archive showed the stuck upgrades in 30 s of real time. Most experiments used
3,000 peers with two or three times their server capacity. A temporary dump listed, for the files with the most missing
bytes, the downloaders, relays, their subscribers and uplink use, and how many copies each piece had.

## Causes

The stuck upgrades all needed one of a few large new files: 40 MB for 16% of the peers, and 66 MB for 1.04%, just
enough to set the p99. Their downloaders' uplinks average 0.57 MB/s, so alone they need 70 and 115 s. The other 80% of
the swarm's uplink was idle from second 38. The workload is feasible (the holder-aware bound is also 24.5 s), but
only through relays, and those stored 55 of 1,209 pieces and then stopped.

| Cause | Evidence | Fix |
|---|---|---|
| Every relay was pinned in the 64-member sample, so late requesters got relays and the same few early downloaders | A relay's subscribers fell from 26 to 12 when the first 60 of 541 downloaders finished | An overflow for the other downloaders; no relays for relays; no contacts with 128 referrals |
| A relay took only pieces that under a seventh of its subscribers had | Relay uplinks were 8% used at second 45 | Any piece that 7 subscribers lack |
| A relay's priority went stale while that of its subscribers grew | Found by reading | It reports their urgency, plus 10 s |
| A relay counted the pieces of subscribers that had left | The 66 MB file stayed at 91 to 93% for 20 s | Subtract them |
| Relays took the replicated places, so only one tracker's relays knew a late downloader | 46 against 136 subscribers for one file | Separate limits; a slow large download asks again |
| Large offers that were then declined filled the origin's window | 800 of 1,024 sessions were ready while it was 20% used | Shared credit; expect 20% acceptance |
| The origin's window of 8 MiB | 40 MB/s at most, with 15,000 peers | 48 MiB |
| 16 origin sessions for each of 1,200 files, most of them tiny | The session limit was reached in the first second of the upgrades | Access by size; 3,840 sessions |

| Cumulative change, 3,000 peers, three times the servers | Unfinished after 75 s | p99 |
|---|---|---|
| None | 467 | |
| The origin's credit, and pieces that 7 subscribers lack | 176 | |
| Relay priority, bonus 10 s (40 s) | 126 (372) | |
| Overflow, referral limit, no relays for relays | 7 | 61.7 s |
| Rejected: pieces that 4 lack, and relays that ask for more subscribers | 20 | 66.3 s |

| Cumulative change, twice the servers, newer upload ranking | p99 | Sessions per peer |
|---|---|---|
| Subtracting departed subscribers | 69.3 s | 103 |
| Fewer contacts for files that the neighbors probably download | 50.8 s | 76 |
| Separate replication limits | 51.9 s | 77 |
| A slow large download asks again | 51.3 s | 87 |

The 69.3 s is the replication defect, which the next row avoided by chance. The last row only removed six stragglers.

## The origin's pacer, found last

The first full run with these fixes had a p99 of 51.2 s and 1.98 x server bytes. In the next two the origin sent
5 to 20 of its 212 MB/s. I blamed a new priority rule; removing it changed little at 16,000 peers, where the
collapse did not occur anyway. I then blamed noise among thousands of delay samples, and filtered over 64 neighbors: no change.
The dump showed the opposite, at most three samples. Only an idle uplink could start a delay base, and at the
session limit the sessions that had one were evicted, so the origin kept draining its uplink. A crowded origin now
starts bases while its samples show no queue. That does yield thousands of samples, so the wider filter stayed; it was not measured alone.

## Bans

No run banned a peer after the referral limit and the queue timeout, which were added together, so the cause is inferred: peers
with thousands of contacts paced their uplink to its minimum while they kept answering. An uploader now closes a session that has waited 15 s in its
queue. That also covers a low `--max-upload-rate`, and works with released peers. The rule for withholding is unchanged.

## Index refresh

| 6,000 peers | Refresh p99 |
|---|---|
| Before | 4.5 s |
| Origin access with the first lease | 4.3 s |
| A whole copy for each of the 16 peers with access | 3.9 s |
| Rejected: access for every 64th requester too | 4.2 s |

The origin's pacer starts at 512 KiB/s, so more receivers do not help.

## Costs and mistakes

- Storms of 1,000 peers, seeds 1 to 8: the first batch left the p99 at 25.4 s (25.3 before) and lowered server bytes from 1.76 to 1.64 x.
  The second raised it from 24.05 to 24.5 s, the size of the noise, with 1% more relayed bytes. At 250 peers each moved it by about 1% or less.
  Limiting the new relay rule to files of 24 MB gained nothing (24.0 against 23.95 s).
- Overflows for every file doubled `BenchmarkTableAnnounce`. For files of at least 1 MiB only, it is unchanged.
- A review found that one peer could enter any number of overflows. The limit is now 1,024.
- 3,840 real loopback sessions took 84 MB of heap and stacks, both ends in one process, after two pieces each.
- The supplement budget took a debit of exactly 1 MiB for a grant. Marking every grant instead kept the credit of finished storms, and a
  **real** run of 250 peers sent 2.49 x; the simulator has no earlier storms. Credit now stays only while a supplemented file downloads: 1.73 x.
- Heads and index announces precede any credit and went uncharged. Charging 3 KiB for each peer lowered the worst of eight storms of 1,000 peers
  from 1.89 to 1.78 x, with the same p99.

## Result

| 50,000 peers | p50 | p99 | Unfinished | Server / compulsory | Bans |
|---|---|---|---|---|---|
| Before | 40.5 s | over 150 s | 580 after 150 s | 8.23 | 28 |
| The two tables' fixes, 4,096 origin sessions | 27.6 s | 51.2 s | 16 after 100 s | 1.98 | 0 |
| Final | 28.6 s | 52.7 s | 2 after 150 s | 1.93 | 0 |

The final row adds the pacer fix, the budget charge, overflows for large files only, relays for popular old files, and other changes of
the main branch; none was measured alone at this size. Peers still downloading at second 80 fell from 113 to 19, probably through those relays.
No other seed was run with the production archive.

Uplinks are about 90% used from second 7 to 41, so the rest is volume. The bound omits the largest 1% of the upgrades,
but the swarm serves them at the same time. Relaying and control messages add 5% each, headers about 7%, and the refresh 4 s.
A file of hundreds of megabytes with a few slow holders still takes minutes, because the supplement budget is spent by then.
