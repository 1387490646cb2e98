# Deltas follow their publish without a head

## Problem

A publish waited up to 60 s for its deltas, and put the rest into a generation of their own. At 1.8 GB for each publish, 16 threads
build a quarter of them in that time. So every publish took the full minute, prefetching peers downloaded the rest whole (150 MB instead of 29 MB
in one trial), and each extra head shortened the retention on peers, which count heads.

Three things had to be decided: how the index names a pending delta, which key the finished delta has, and how 200,000 peers learn of it.

## The pending entry

| Option | Verdict |
|---|---|
| A field in the head or the entry | 0.2.1 refuses trailing bytes in both. |
| One file that lists them | It needs piece numbers and another fetch round before each upgrade. |
| Empty entries in a directory of their own | The next publish removes each, and the retired list keeps it for 28 generations. |
| **An empty entry at the delta's own path** | Chosen. 0.2.1 already skips empty deltas. The path says which base it needs, so the same search finds chains through pending and built deltas. The built delta replaces it, so there is no removal. |

The signed wait is the entry's modification time minus the head's. A roster field would have needed a quorum, a merge rule and a command.
Only a difference of the origin's times is used, so a peer's clock does not matter.

## The key

| Option | Verdict |
|---|---|
| Reserve piece numbers in the head, for 85% of the package | The origin must never sign two contents for one range. A restored origin with another codec version would. |
| Reserve numbers for each late delta | A quorum round for each, and numbers that no head covers after a restore. |
| The key of an unnumbered object | The scheduler, the exchange and the tracker treat such keys as indexes, so a 50 MB delta would precede every `apt update`. |
| **Bit 62 and 62 bits of the hash** | Chosen. No code treats it as an index, and no piece number reaches 2^53. |

With this key a result states only a fact about bytes. There is no sequence number and no durable state, and none of the old safeguards
(sign only after an operator's publish, only on an own generation, only in the own epoch) is needed. They were deleted.

## The notification

Computed for 1,200 pending deltas, 20 for each machine, and 200,000 machines:

| Option | Server bytes | Verdict |
|---|---|---|
| Push all results to all peers | 200,000 x 1,200 x 140 B = 34 GB | Half of the day's budget of 1% |
| A pointer in the roster's extension | 2 kB for each batch and peer | It needs no new message, but makes every node sync its state, export and overrides, and lets an unattended origin sign rosters. |
| Push a pointer to a list that the swarm carries | Small | Each batch is one more announce of every peer, 8 s of all trackers, and the list needs an order across restores. |
| Peers poll the origin | 20,000 requests/s at 10 s | |
| **Peers ask their tracker for their own deltas** | 200,000 x 20 x 140 B = 0.56 GB | Chosen. One message for each upgrade, and no use of the source table. |

The chosen option also measures demand. The earlier order used the tracker's holder samples, which stop at 64, so in a large swarm
nearly all packages tie. The number of waiting peers has no such limit. Build time and saving both grow with the size,
so the order by waiters alone, not by waiters times size, saves the most bytes by any deadline.

## What the first design missed

- The planner built deltas only for live packages. A late delta whose package the next publish replaced would never have entered an index,
  and lagging machines would have lost their chain. Pending entries now keep their pair.
- No mirror has a late delta. With the origin hung, a client waited 15 s beside a mirror that had the package. It is now 2.0 s
  (`delta/unavailable-late-delta-yields-to-mirror.py`).
- A withdrawal looked for deltas only in the catalog. It now also reads the builder's results, and skips pending entries, whose hash is that of every empty file.

Mirrors get late deltas only with the next publish. Writing them earlier would not tell a peer which mirror has synchronized since, and
each wrong guess is a 404.

## Result

`delta/prefetch-waits-for-pending-delta.py`, an 8 MB package whose delta is 5 s late: the peer downloads 5 kB instead of 8 MB.

## A client switches to a late delta

A storm starts within 5 s of the publish, so its machines found few deltas built, and downloaded 73% of their bytes. A client still does not wait:
its download is a job without a delta, which ends when a result gives the package a chain. All machines take the smallest packages first, in
a window that outstanding deltas fill first, so little is discarded at the switch.

| 16 machines, installation, one run each on an idle host | p50, s | p99, s | Received | Servers, MB |
|---|---|---|---|---|
| Seed 9450, prepared deltas | 5.8 | 17.5 | 13% | 22 |
| Seed 9450, built from the start of the publish | 12.1 | 25.7 | 18% | 64 |
| Seed 11, prepared | 10.4 | 25.4 | 14% | 33 |
| Seed 11, built; 2 s of silence still abandoned a late delta | 13.5 | 41.0 | 20% | 103 |

In the last run one machine downloaded 42 MB whole after a pause. The likely cause is the rule for unreachable origins, which a busy origin also triggered. The delta
now stays requested, and the package returns to the processor when it advances. The order of the builds is unchanged; largest first might shorten the p99.
