# Seeds for the first copies

**Problem.** In a [staggered storm](staggered-storm.md), the first machines wait for each other's slow uplinks, beside an idle origin and idle fast peers.
The target is 95% of the jobs within 1.25 x their bound + 3 s (the others are *late*) and all within 2 x + 5 s (*very late*), within a storm's server bytes.

**Decision.** Seeds, with an early supplement for the last files of a wait. [The manual](../docs/internals/scheduler.md#seeds) has the rules. **They halve the late jobs, and miss the target.**

## Two designs

- **Direct.** A waiting first downloader takes second copies from the origin itself, within a budget.
- **Seeds.** It asks idle neighbors to relay, and the origin sends those the second copies.

Commit d5397da9 has both, with switches in the environment (`K_SEEDS=0 K_DIRECT=2` selects the first).

Simulated, with the jobs of the first 30 s, as means over seeds 1 to 12. *Excess* sums the seconds above 1.25 x the bound + 3 s. Each row includes the ones above it, from the third on.

| Design | Late | Very late | Excess, s | Origin / compulsory |
|---|---|---|---|---|
| Neither | 10.5 | 5.1 | 62 | 1.53 |
| Direct, up to 1.75 copies | 10.1 | 4.4 | 55 | 1.76 |
| 8 seeds, up to 1.75 copies | 5.5 | 1.8 | 14 | 1.67 |
| No supplement or other second copy while seeds deliver | 5.7 | 1.9 | 15 | 1.52 |
| The seeded file has the lowest priority at peers | 5.1 | 1.3 | 12 | 1.46 |
| 12 seeds, and downloaders take only first copies that they can forward | 4.8 | 1.0 | 11 | 1.47 |
| An early supplement for a file that alone delays the wait | 4.1 | 0.7 | 6 | 1.64 |
| A seed needs no grant for the origin's session | 3.8 | 0.5 | 6 | 1.64 |
| Seeds from 4 instead of 16 MB, and downloaders take first copies as before | 3.5 | 0.3 | 6 | 1.66 |

Direct copies fail because the budget is one copy and the first 10 s have six downloaders, most of which cannot forward it. The missing resource is uplink, and idle peers have it.

Real processes, the same commit, `--last-start 30s`, one run each. Both designs have the early supplement; *direct* has 1.9 copies, and *seeds* 1.5. Other work loaded the host, whose CPU peaked at 89 to 96%.

| Seed | Design | Late | Very late | Sum of the waits (bounds), s | Origin MB | Idle round trip, p99, ms (least: 95) |
|---|---|---|---|---|---|---|
| 11 | Neither | 11 | 7 | 363 (210) | 132 | 224 |
| | Direct | 12 | 5 | 322 | 158 | 117 |
| | Seeds | 6 | 0 | 282 | 151 | 136 |
| 5 † | Neither | 13 | 5 | 370 (243) | 103 | 206 |
| | Direct | 16 | 8 | 457 | 136 | 447 |
| | Seeds | 12 | 7 | 396 | 121 | 517 |

† The round trips of all three runs failed the benchmark's check, the last two by far more. The pacers take such delays for queues, so this seed shows only that seeds do not help on an overloaded host.

## False uplinks

A seed takes a piece only when a subscriber has taken its earlier ones, so a rate that is merely reported or remembered gets it nothing. Simulated, seeds 1 to 16, with 1.5 copies:

| The peers' remembered uplinks | Late | Very late | Excess, s |
|---|---|---|---|
| None | 4.3 | 0.6 | 6.9 |
| True | 3.6 | 0.3 | 5.7 |
| Random, 16 to 64 Mbit/s | 4.1 | 0.8 | 8.1 |
| The same without seeds | 11.4 | 4.6 | 62.4 |
| Those of 3 and 10 Mbit/s claim 1 Gbit/s | 4.8 | 0.6 | 8.9 |

A modified peer can still accept everything and forward nothing. The origin's budget therefore omits the session that took most, which leaves 0.9 copies to the others.
That also covers a slow first downloader that took a whole copy alone. Several such sessions can use the budget up, but cannot exceed it.

The origin offers a session only its most urgent blob, and backs off when that is declined. A seed would thus delay its own node's files, so it leaves the origin when any download starts.

## What did not help

| Attempt | Result |
|---|---|
| Seeds for a lone downloader | No change |
| Seeds take nothing from peers | The same waits, and 1.78 instead of 1.65 compulsory copies |
| Half of the lead time; twice the least lead; a stronger preference for reachable seeds | Within the noise, which is about 0.4 late jobs |
| 1.75, 1.5 and 1.25 copies | The same late jobs within the noise. Each step saves 0.07 to 0.14 compulsory copies, so the last is used. |
| Neighbors count as idle until half of them download | The reference storm's servers sent 8% more, for no gain. A third has no such cost. |
| Near the end of a file, accept from a neighbor only what it can deliver in time | 0.3 s in one traced job, and no fewer late jobs over 10 seeds |

## Result

Simulated, whole runs on seeds 101 to 108, one value for each. No constant was selected on these seeds. The second row of each pair is commit 0d6cd1c3, which also has the changes to the pacer.

| | | |
|---|---|---|
| Late jobs (limit 5) | 30708f76 | 19, 6, 22, 13, 17, 12, 14, 18 |
| | Seeds | 13, 5, 6, 8, 8, 3, 7, 5 |
| Very late jobs (limit 0) | 30708f76 | 4, 0, 7, 7, 3, 3, 3, 7 |
| | Seeds | 0, 0, 1, 4, 0, 1, 0, 2 |
| Server MB (limits 415, 348, 464, 721, 444, 472, 391, 304) | 30708f76 | 326, 216, 283, 673, 393, 263, 240, 144 |
| | Seeds | 314, 234, 225, 409, 261, 241, 186, 176 |
| Origin / compulsory (limit 2) | 30708f76 | 1.71, 1.81, 1.72, 2.61, 1.92, 1.42, 1.66, 1.44 |
| | Seeds | 2.24, 1.97, 1.34, 2.17, 1.74, 1.32, 1.61, 1.71 |
| Relayed MB, mean | 30708f76; seeds | 482; 943 |

What stands in the way:

- **The start of each pacer.** In one trace the origin sent 0.4, 1.3, 3.3, 15 and 39 MB in seconds 2 to 6, on a link of 46 MB/s. A fast machine that starts first has 3 s of slack.
- **The same at the peers.** About three late jobs of a run start after 30 s, beside dozens of holders. A downlink of 1 Gbit/s reaches half of its rate after 3 s, and the last 2% take another second.
  Simulated peers remember no rate. With true ones, the mean of late jobs falls from 6.9 to 5.9.
- **Symmetric NATs.** Such a machine reaches only the reachable seeds. It waits, or takes a further copy from the origin outside the seeds' budget, which caused the excess of seed 104.
