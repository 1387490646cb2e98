# Server bytes while the trackers are down or recover

## Problem

A restart of all trackers must keep the servers within 1.5 times their fault-free bytes. The simulator could only restart them without downtime.
With a downtime (`simulate --tracker-downtime`), storms on fast links took 3 to 7 times their bytes, nearly all as `rare_file`.

A file is rare if the tracker counts fewer than 4 holders, and rare files go to idle mirrors at once. Without a tracker the count is zero.
After a restart it is too low, because waiting clients reconnect before the holders.

## Options

| Option | Outcome |
|---|---|
| The tracker marks its replies while it recovers | Not built. It needs a new tracker, and does nothing during the downtime, which costs most. |
| Every file counts as common without complete counts | Not built. A lone client of a file that no neighbor has would wait 3 s beside idle mirrors. |
| **The neighbors are a sample of the swarm** | Chosen. The neighbors that offer or fetch a file are scaled by the swarm's size. A fall of the reported size by a quarter shows a recovery, also at a tracker of 0.3.0. |
| In addition, a file that no neighbor offers falls back after 2 s, whatever else arrives | Rejected. `storm` with 20 s of downtime took 95 MB instead of 42, because busy neighbors offer late. The p99 fell by 0.3 to 2.2 s. |

## Results

Simulated, seeds 1 to 3, on which the design was also tuned. The trackers stop 2.5 s after the publish, with the reconnect window of 4,000 peers and handshakes of up to 2 s.
The change is c3328bf3. The figures are the sums of the three seeds' server MB, before and after.

| Scenario | No fault | Restart | 20 s of downtime |
|---|---|---|---|
| `storm`, 150 peers | 41 | 39; 39 | 63; 42 |
| `fast-storm`, 150 peers | 24 | 29; 26 | 171; 28 |
| `production-storm`, 50 peers | 134 | 177; 137 | 391; 162 |
| `prefetch-storm`, 150 peers | 25 | 26; not repeated | 25; not repeated |

The p99 with downtime changed by -0.3 to +2.4 s. The worst single seed is `production-storm` 3, with 1.58 times its bytes.
Six clients of a file with 12 holders, among 200 idle peers, took 29 MB after a restart, and now take 0.1 MB.

## What remains

- The few downloaders of a rare new file do not find each other without a tracker, so each takes a copy. `fast-storm` with 100 peers, seed 1, and a minute of downtime takes twice its bytes.
- One of nine such runs missed the limit of the p99: 27.8 s against 23.8 s, for two peers that shared a file while the mirrors lacked it.
- The simulator omits the refused dials, and models one handshake for each reconnection. No storm of real processes has confirmed these figures.
