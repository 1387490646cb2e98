# Offers instead of have messages, and the origin as a seed

## Problem

The bound of the reference storm is the sum of all uplinks, and half of the uplinks are
2 Mbit/s. A have message costs about 170 bytes with its headers and acknowledgement. Ten
a second to 40 neighbors would take 27% of such an uplink (a calculation). A puller also
cannot see an uploader's queue, so it either waits in long queues or leaves uplinks idle.

## Decision

The uploader offers credit and the receiver picks pieces, one round trip before they are
sent. Control traffic was 3.3% of demand in the simulator. The measured comparison with
pull, push and trees came later and has its own entry.

First copies take about as long at the origin as the whole storm may (42 MB at 25 Mbit/s
is 13.6 s), so the origin must neither idle nor repeat itself. It runs the same scheduler
and offers each piece once.

## What failed

Figures are simulated: 250 peers, seeds 1 to 8, geometric mean of p99 over the bound.

| Change | p99 / bound | Server bytes / compulsory |
|---|---|---|
| First version: slow and overdue peers use the origin's HTTP interface | 2.11 | 1.97 |
| They use the origin session too, behind all first copies | 1.95 | 1.74 |

HTTP responses filled the origin's queue, the delay-sensitive session yielded to them,
first copies slowed down, and more peers became overdue. Seed 3 went from 42.0 to 27.6 s.

On real sockets, seed 101 still cost 2.48 times the compulsory bytes. Its storm lasts 30 s,
late starters starved, and the origin forgot what it had sent whenever subscribers changed.
A cap on unrequested copies gave 2.29, and a starvation bonus that grows with time 1.86
(one run each). Per-blob counters then showed 12 MB of supplements spent on the three most
popular files, which now get none. Seeds 101 to 103 count as tuned from here on.

Modeling apt's habit of requesting its first file alone cost 5.6 s on seed 1 (26.9
against 21.3 s) and 12.2 s on seed 2: the origin idled until the lists were known. The
gateway's redirect removed it.

## Lease delegation

A whole-file lease to the first requester failed when mirrors were in sync. In fresh
installs one 2 Mbit/s peer got 450 leases, everybody else passed the deadline, and a real
90-peer run had a p99 of 117 s with 5.1 times the compulsory bytes. Range leases at the
tracker would cost a tracker round trip for each range. Instead the holder passes ranges
to its subscribers when its uplink is behind. The same trace then took 42 s with 1.06
times the compulsory bytes, in the simulator.
