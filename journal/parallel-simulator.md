# Simulating 50,000 peers

## Problem

The simulator used one core: 10.6 s for 250 peers, and 10,000 peers with the production archive did
not finish in 25 minutes. Three quarters of the time was in the production scheduler, so a faster
event queue could gain little.

## Options

| Option | Result |
|---|---|
| A simplified scheduler, or larger pieces | Not built: the point is to run the production code. |
| Optimistic parallel simulation | Not built: the scheduler cannot roll back. |
| Conservative windows of the smallest one-way delay, one event queue per host | Chosen. 1,000 peers with the production archive took 425 CPU seconds in 82 s, on 12 contended cores. |

Ties are ordered by the scheduling host and its counter, so the result does not depend on the core
count. Set-up had to scale too: the workload called `math.Pow` for each machine and package, 3 billion times.

With a range of round trips, slow start and the connect relay, seed 41 went from a p50 / p99 of
14.0 / 15.2 s (2 ms, 1,000 peers) to 16.2 / 17.5 s; real machines had 15.8 / 18.1 s. The three
additions were not measured separately.

## Findings

- The first 50,000-peer run ended at simulated second 36, after 7,700 CPU seconds: a peer banned an
  honest neighbor for withholding a piece for 30 s, and the simulator took any ban for fatal. It now counts them.
- With 4,000 peers and the production archive, the index refresh had a p99 of 4.7 s while uplinks were 13% used.
- Of the CPU time, `selectReceiver` took 36%, `rankPieces` 8% and `recruitRelay` 8%.

## The first complete runs with 50,000 peers

A run took 10 to 15 minutes on shared cores. docs/simulation.md at commit b9e6a2a has the figures.

- A generation has 1,200 new files, and each may have 32 peers with origin access, so the origin's 1,024 sessions
  are too few. With 16,384, HTTP bytes fell from 11.0 to 2.0 GB. The limit was not raised, because the origin's
  memory with that many real sessions is unmeasured.
- I guessed that leases delegated to relays caused the unfinished upgrades. That fix changed their number from 587
  to 580. The eight that the first run listed had 56 to 147 MB each; the cause is not known.
- Peer uplinks run at about 70%, and a peer opens 176 to 266 sessions against a limit of 160 at a time.
