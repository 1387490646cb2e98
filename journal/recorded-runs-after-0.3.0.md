# Recorded fault runs after the fixes of 0.3.0's bugs

The model tester `history2` ran real apt upgrades under kills, pauses, partitions and power loss, at a load of 110 to 320. No seed was repeated.
A is `e2e/scenarios/history`; B is a second recorder, whose rules were derived from the promises. No run delivered a wrong byte.

| Seed | Commit | Set-up | Faults | Publishes | apt runs | Violations |
|---|---|---|---|---|---|---|
| A 70101 | 9bc8f5df | Plain packages | 84 | 17 | 456 | 0 |
| A 70102 | 604099ad | Upstream, partial export, plain packages | 76 | 21 | 438 | 0, after a crash of the checker was fixed |
| A 70103 | 4ed9334f | Sites, 5 trackers | 81 | 17 | 478 | [1, unexplained](bugs/method-ends-without-reason.md) |
| A 70104 | 4ed9334f | Plain packages; faults of peers, mirrors and replicas | 69 | 18 | 290 | 1: the recorder noted a partition's end 2 s late |
| A 70105 | 47f525db | Sites, plain packages | 104 | 32 | 574 | 0 |
| B 70111 | 9bc8f5df | Defaults | 116 | 23 | 264 | 0 |
| B 70112 | dc08e5e5 | Faults during switches | 81 | 24 | 392 | 0 |
| B 70113 | 604099ad | No replicas | 99 | 20 | 314 | 3 from [two bugs](bugs/empty-origin-keeps-lists-ahead.md); 4 after the recorder destroyed a file's only copy |
| B 70114 | 5a4104d8 | 24 idle peers | 112 | 39 | 476 | 2: the checker misordered two snapshots |
| B 70115 | 5a4104d8 | Faults of processes and servers | 109 | 52 | 456 | 0 |

A's checker gained two rules: an update keeps a package only for a withdrawn candidate, and a withdrawal that the update knew fails no upgrade.

## What the fixes cost in a storm

`pkgswarm-bench storm --peers 100 --seed 70201`, alternately on 32 cores whose host was busy in the first two pairs. No upgrade failed.

| Commit | p99 wait, s | Server MB | CPU s |
|---|---|---|---|
| 30708f76 | 31.2, 28.2, 27.6 | 64.5, 49.7, 49.3 | 799, 780, 751 |
| 0dffdd74 | 28.0, 28.4, 28.1 | 55.1, 60.0, 57.6 | 782, 808, 752 |

The median of the server bytes is 16% higher, which is within the range of 30708f76 and was not traced.
