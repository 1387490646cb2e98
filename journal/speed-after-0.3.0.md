# Speed after 0.3.0

Commit 4460d2a9 against 30708f76 (0.3.0), on real processes. **It misses every target on at least one seed, except that of the piece bytes behind firewalls.**
Publishes with replicas are a fifth shorter, and far fewer installations stall. The staggered storm gained little, and the reference storm's p99 is 0.3 to 1.5 s worse.

## Method

The commits alternated on one virtual machine with 32 AMD EPYC cores, both under the harness of 4460d2a9. Each cell has one run each of
seeds 9701, 9702 and 9703, which were not used for tuning. No run was repeated or omitted. **Bold** figures miss their target.
Each command had `--binary FILE --seed SEED --no-reference`, and 100 peers. `staggered-storm` ran beside the other three, which ran in sequence:

```sh
pkgswarm-bench staggered-storm
pkgswarm-bench storm --peers 100 --replicas 2
pkgswarm-bench departing-installs
pkgswarm-bench firewall-storm --peers 100
```

All 24 runs are valid: no upgrade failed, the host's CPU peaked at 39 to 93%, and the p90 of the idle round trips was at most 2.2 ms above the least (limit 10).
Those checks begin at the acknowledgement, so they omit the publish. Later changes to the scheduler (7ccb7db3, 2a4d8e27) are not in the figures.

## The targets

| Figure | Target | 30708f76 | 4460d2a9 |
|---|---|---|---|
| Staggered storm: jobs within 1.25 x their bound + 3 s, % | 95 | 95, **85, 88** | 95, **89, 89** |
| Jobs above 2 x their bound + 5 s | 0 | **1, 3**, 0 | **1, 1, 1** |
| The largest ratio of a wait to its bound | | 10.7, 19.9, 9.3 | 10.0, 9.9, 12.7 |
| Publish with two replicas, over the time for one copy | 1.25, + 1 s | **2.0, 2.2, 2.3** | **1.6, 1.8, 1.8** |
| Storm with replicas, from the publish's start until 99% are done, over the limit | 1.25 | **1.63, 1.64, 1.68** | **1.50, 1.47, 1.50** |
| Firewalls: piece bytes received, with duplicates and relays, over the demand | 1.08 | 1.07, 1.03, 1.05 | 1.04, 1.04, 1.03 |
| The same for all frames | 1.08 | **1.17, 1.11, 1.13** | **1.13, 1.12, 1.11** |
| Short-lived machines: the longest stall, s | 2 | **4.79, 4.44, 4.41** | **3.23, 2.67, 2.01** |
| Server MB: staggered storm | 264, 406, 294 | 181, 384, 150 | 142, 343, 149 |
| Of those, the origin's | 138, 238, 157 | **144, 312**, 129 | 110, **242**, 105 |
| Server MB: storm with replicas | 54, 118, 59 | 41, 73, 44 | 45, 71, 39 |
| Server MB: short-lived machines | 455, 524, 461 | 294, **664**, 255 | 247, **681**, 245 |
| Server MB: firewalls | | 42, 73, 47 | 45, 71, 45 |
| `bufferbloat` | its limits | not measured | not measured |

`bufferbloat` failed at its start in all six runs, because the machine had no `ping`. [receiver-queues.md](receiver-queues.md) has runs of an earlier commit on a loaded host.
Server bytes were measured in these four scenarios only.

## The staggered storm

The rows are those of [staggered-storm.md](staggered-storm.md). *Late* jobs exceed 1.25 x their bound + 3 s, and *early* ones start in the first 30 s.

| | 30708f76 | 4460d2a9 |
|---|---|---|
| Sum of the waits, s; the bounds sum to 797, 1056, 824 | 1050, 1328, 1030 | 1009, 1291, 988 |
| Late jobs among the early ones | 4, 7, 5 | 4, 4, 4 |
| Late jobs among the others | 1, 8, 7 | 1, 7, 7 |
| Early jobs' wait minus their bound, s: p90 | 4.8, 12.4, 7.1 | 4.2, 6.9, 6.0 |
| The same, maximum | 8.6, 13.1, 10.7 | 6.1, 7.2, 11.3 |
| The other jobs' wait minus their bound, s: p50 | 2.4, 2.3, 2.1 | 2.2, 2.3, 1.9 |
| Early jobs' time waiting for others, % | 30, 28, 23 | 23, 20, 20 |
| Sending in the first 15 s, %: the origin | 10, 18, 11 | 10, 16, 11 |
| The same, peers with 300 Mbit/s | 1, 1, 2 | 2, 2, 2 |
| Relayed MB | 505, 912, 709 | 605, 962, 990 |
| CPU seconds of a peer | 2.5, 3.0, 2.6 | 2.5, 3.1, 2.8 |

**In the way:** on two seeds, 7 of the 11 late jobs start after second 30, which [seeds](seeds.md) do not address. The median of those later jobs uses 2 s of its 3 s of slack.
The early jobs still wait beside an origin that is over 80% idle. Simulated traces attribute both to the pacers' start, which takes several seconds to reach a fast link's rate. These runs were not traced.

## The publish, and the storm with replicas

One copy is the new packages (41.9, 37.3 and 34.7 MB) plus an estimated 5 MB of indexes, at 25 Mbit/s and without headers.
The limit adds the wire time and the 5 s of starts, as in [where-the-time-goes.md](where-the-time-goes.md).

| Seconds | Limit | 30708f76 | 4460d2a9 |
|---|---|---|---|
| Publish | one copy: 15.0, 13.5, 12.7 | 29.6, 30.2, 29.2 | 24.4, 24.6, 22.9 |
| From the acknowledgement until 99% are done | 18.3, 20.3, 18.1 | 24.6, 25.2, 22.5 | 25.7, 25.2, 23.3 |
| p50 wait | | 14.1, 15.9, 13.6 | 14.3, 16.1, 14.3 |
| p99 wait | 17.3, 19.3, 17.1 | **19.9, 21.0, 18.7** | **21.0, 21.3, 20.2** |

**In the way:** the publish is 9 to 11 s of the 15 to 17 s above the limit. At the time of one copy, the storm would be at 1.22, 1.14 and 1.17 times its limit.

A [later trace](one-copy-publish.md#on-a-path-with-delay-and-loss) found the causes, and two of them are fixed but not in these figures. [On loopback](one-copy-publish.md), an earlier commit of this design took 1.15 to 1.25 times one copy with headers. This storm adds round trips of 40 to 150 ms and a queue of 100 ms in a router.
The origin and the replicas sent each other 181, 132 and 158 MB by the end of the run, against 143, 150 and 123 MB with 30708f76. Two copies are 94, 85 and 79 MB.
That counter includes the frames that a queue drops, so it does not separate losses from repeated files.

The p99 is worse on all three seeds, also behind firewalls. On seed 9701, one peer of 4460d2a9 had **65 MB** resident, against a limit of 64.

## Firewalls

| | 30708f76 | 4460d2a9 |
|---|---|---|
| Relayed MB, of a demand of 968, 1,142, 973 | 52, 22, 32 | 14, 24, 7 |
| Duplicate MB | 14, 10, 10 | 16, 12, 12 |
| p99 wait, s; the limits are 21.6, 24.1, 21.4 | 19.6, 20.7, 17.7 | 20.2, 21.4, 18.8 |

**In the way:** frames exceed the piece bytes by 8 to 9% of the demand. Those are headers, acknowledgements and control messages, so
[fewer copies](optional-copies-in-a-storm.md) alone cannot bring all frames to 1.08. 30708f76 also meets the target in piece bytes here; its 1.2 was measured with 300 peers.

## Short-lived machines

| | 30708f76 | 4460d2a9 |
|---|---|---|
| Jobs with a stall over 2 s | 24, 12, 16 | 3, 1, 1 |
| p50 wait, s | 7.2, 7.1, 7.6 | 7.3, 6.0, 6.5 |
| p99 wait, s; the estimated limits are 12.1, 13.1, 12.2 | **12.6, 13.4, 13.7** | **14.0, 14.7, 12.8** |

**In the way:** a stall [takes 0.7 to 2.5 s to detect](stalls-of-departing-machines.md), and then round trips to the tracker and a mirror. The five remaining stalls were not traced,
nor were the longer p99 of two seeds and the server bytes of seed 9702, which exceed their limit in both commits.
