# Recorded histories with plain packages, `serve` and sites

A model that had written none of the product compared the promises of the design and the manual with the rules of
`e2e/scenarios/history`. The recorder had replicas and prefetching peers, but no rule for prefetch. It had no plain
package, because its apt only downloaded, and no followed upstream, routed site, partial export or report.
[Fault testing](../docs/internals/fault-testing.md#recorded-histories-with-apt) describes what was added.

## Result at commit aff1ad45

Each run had 150 s of faults, on a shared host. These are all runs of that commit. None had a violation.
Faults include backups and the outages and stops of the final audit.

| Flags | Seed | Faults | Publishes | Runs of apt | Plain packages | Checks |
|---|---|---|---|---|---|---|
| `--peers 26 --plain --sites --partial-export` | 9501 | 83 | 27 | 1,458 | 80 | 491,055 |
| | 9502 | 91 | 30 | 1,438 | 193 | 449,160 |
| | 9503 | 89 | 32 | 1,360 | 93 | 441,206 |
| `--upstream --plain --sites --partial-export` | 9504 | 87 | 28 | 1,148 | 47 | 397,749 |
| | 9505 | 63 | 27 | 1,062 | 100 | 382,649 |
| | 9506 | 79 | 26 | 1,066 | 48 | 398,738 |
| `--upstream --plain --trackers 1 --roster-replicas 0` | 9507 | 63 | 24 | 640 | 29 | 237,213 |
| | 9508 | 73 | 22 | 622 | 28 | 240,050 |
| | 9509 | 64 | 21 | 616 | 22 | 222,689 |
| | 9510 | 57 | 21 | 584 | 52 | 160,082 |
| | 9511 | 51 | 21 | 594 | 85 | 165,196 |

A seed does not fix the schedule, because the threads share one generator.

After the last fix, at 90ba7b6a and without the exemption for an own export, two more runs had no violation: seed 9461 without flags (291,209 checks),
and seed 9520 with `--plain --sites --partial-export` (404,594).

## Earlier runs

| Seed | Features | Result |
|---|---|---|
| 9461, twice | None | Both preceded the fix for lost files. 5 requests exceeded 60 s in the first; the second, with more withdrawals, passed. |
| 11, 13 | `serve` | Passed |
| 12 | Sites | A partitioned exporting peer confirmed its head at its own export: [fixed](bugs/own-export-confirms-head.md) after these runs. |
| 14 | Frequent withdrawals, downlinks from 2 Mbit/s | Two first installations exceeded 60 s on those links. One wrong rule. |
| 16 | `serve`, faults only of servers | Four wrong rules |
| 17 | 34 peers | [A prefetch deleted a plain package](bugs/prefetch-deletes-plain-package.md). Its test also showed that prefetch fails for a root that was enabled from inside, a known issue. |
| 20 | `serve` | [The origin did not start on a full disk](bugs/origin-exits-on-full-disk.md). |
| 21 | `serve`, faults only of servers | Publishing refused three disagreeing clocks, as documented. The paused origin died of SIGHUP when the launching shell ended, as a paused `sleep` did. |

## Rules that were narrowed

Each had reported a case that the manual permits or lists. A second model then tightened the rules for clocks, rollbacks and partitions.

| Rule | No longer applies to |
|---|---|
| `InRelease` is current during a rollout change | The exporting mirror of the roster while it is cut off. The exemption ended with the fix. |
| Acknowledged files stay on a majority | The replaced content of a mutable path, after the origin's disk was replaced. No path names it. |
| A publish succeeds | A refusal that names the clocks, while no majority of them agrees. The recorder then corrects them. |
| A peer follows within 20 s | The first 20 s of a peer that starts after the first publish |
| apt refuses withdrawn content | A file that was already in apt's cache. Another rule checks that dpkg does not get it. |
| apt is as current as its mirror | An unreachable upstream that is ahead of `serve`. The acknowledged release is required instead. |
| The report's totals never decrease | Two reports with a clock step between them |

## Can the new rules fail?

`checker.py --plant` detected all 53 alterations of a record with every feature. Two runs also used a broken build or dropped settings:

| Defect | Violated evaluations |
|---|---|
| No `--sharing lan` | 54 of 66 |
| No `--site` and `--site-cache` | 3 of 18. Without only `--site-cache`, none: the members already have sessions with the cache. |
| No `--prefetch installed` | 7 of 7 |
| No `--export-architecture` | 38 of 38 |
| `join` ignores `--root-key` | 4 of 13 |
| `--download-only` gets plain packages | 10 of 151 |
| No deletion after dpkg | 32 of 32 |
| The account adds a byte to each report | 1 of 1 |

## Why rebuilds failed without a local fault

The recorder now keeps the logged cause. The logs of the earlier notes were gone, so these come from new runs. Each case falls back to a download.

| Cause | Seen |
|---|---|
| The store is at `max-store-size` | Most cases |
| The delta is withdrawn during the rebuild | Seed 14, and the final runs |
| `clean` deletes the retired base after the peer has chosen it | Seed 14 |

The note is now a rule: any cause but these and an unreachable delta is a violation.

## Promises without a rule in the recorder

Scenarios, fault schedules or benchmarks may cover these; this check did not run them.

| Area | Not checked |
|---|---|
| Speed and scale | P7, offload, mirror rates, a site's WAN copies, storms, and the swarm's age |
| P1 and P5 | Lying peers, two origins at once, `--stolen`, and mirrors that redirect, use https or lack Range |
| P4 | A change of the replicas during faults, a new origin at another address, and the 30 s limit of a failing publish (the rule allows 75 s) |
| P6 | A comparison with stock apt, apt 3, other repositories, mirror lists, several archives, and `apt disable` |
| P8 | A forged list or delta, other programs than `apt-get`, and a killed dpkg. Power loss affects the peer's disk, not apt's. |
| Prefetch | Its order, pacing and wait for deltas. Its completeness is checked only after the faults. |
| `serve` | Several suites, a selection, and expired or unsigned releases |
| Sites | That servers stay unused while the cache delivers, and IPv6 |
| Cached copies | Their number, the 1 GiB limit and the order of eviction. The runs with 34 peers permit them, but no rule tells them from other relays. |
| `report` | Exact totals during faults, `--package`, and `mirrors` |
| Releases | Nodes and stored state of earlier releases, and the package |

A full replica that is staging a generation can still request a file from a mirror seconds after its withdrawal. The checker prints that as a note.
Without any source, one such switch ended 9 s after the withdrawal.

## Rules of the second recorder

A model tester derived 26 rules from the promises, for a separate recorder. By their names and a reading of nine, these were missing here.
Two runs of 8 peers with a retention of 5 violated none: seed 1 with 85 faults, and seed 2 without faults.

| Rule | Evaluations with and without faults | Detects a planted event |
|---|---|---|
| A failure of `publish` takes at most 30 s; the limit was 75. | 14, 46 | Yes |
| A publish takes new numbers for its pieces. | 15, 38 | Yes |
| An error has a documented status. | 458, 290 | Yes |
| A peer does not deny a path of the acknowledged generation. | 963, 1,684 | Yes |
| An undo and a publish restore the file. | 6, 6 | Not tried |
| Expired packages are collected. This needs 24 generations more than the retention. | 0, 5 | Not tried |

The rule about denial exempts a peer for 15 s after its fault, which the other recorder does not. The [narrowed rules](#rules-that-were-narrowed) are unchanged.

## Limits of the manual that the design does not have

These come from reading.

| Design | Manual |
|---|---|
| P1 holds after any restore. | Numbers can repeat if most clocks are reverted too. A second `--stolen` in one day needs `--offline` if the root key's record is lost. |
| P5 includes half-synchronized mirrors. | A mirror is not asked for a package that its release files do not list yet. |
| A peer that cannot confirm its generation refuses `InRelease`. | An equally stale mirror confirms it. |
| A hold applies to every transport and URL. | It misses suites without a recorded identity, and linked indexes of a `file:` source. |
| The withdrawal check needs no temporary file, and runs once for each run of apt. | Its HTTP requests need a file, and a mere download runs it once for each host. |
| A replica counts only with every live and retained file. | It also counts without a file that the origin lacks. |
