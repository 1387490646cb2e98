# Why the fault schedules missed real faults

Hundreds of schedules passed on b9e6a2a, while one Ctrl-C in apt stopped a peer from using servers (A), a head did not cross an
open session (B), and an empty export counted as complete (C). This entry was written by a model that wrote no product code.
[The manual](../docs/internals/fault-testing.md) has the current method and results.

## What hid them

| Property of the old runner | Effect |
|---|---|
| A replica held every file, and links had no delay | An ordinary peer hardly ever had a server request in flight, and never needed one afterward |
| Recovery was judged by upgrades and by the swarm's total share of bytes | A peer that could not use servers, or uploaded at 8 KiB/s, passed on its neighbors' work |
| Partitions were healed before anything was required | A head never had to take its one remaining path |
| No export, and no flag ever changed | C could not occur |

More kinds of fault alone would not have helped with A or B. Each path needs a probe in which it is the only one:
a file that only servers have, a file that only one peer has, a head that only neighbors know.

## The extended runner on b9e6a2a

Seeds 20001 to 20020, the first ones tried; 10 peers; ten schedules at once on 8 cores. A schedule ends at its first failed phase.
As a control, the same seeds ran on b9e6a2a with only the one line that releases a canceled request's slot.

| Failure | b9e6a2a | With the one-line fix |
|---|---|---|
| A: no new file from a server within 5 s | 11 | 0 |
| B: a neighbor-only peer stays behind | 8, all that reached the phase | 18, all that reached it |
| C: an empty export is reported as complete (in addition to another failure) | 2 | 2 |
| Uploads stay at 20 kB/s, as the wrapping delay timestamps would cause | 0 | 1 |
| Other, both with 1,200 files | 1: no publish finished for 2 minutes after the origin lost its disk | 1: the replica's first switch did not finish; not diagnosed |

The runner has no knowledge of these defects, but its author had read their descriptions.

## The upload probe

An earlier, discarded implementation timed a whole transfer. 5 of its 108 schedules missed that limit narrowly after short outages,
probably because TCP reopened its window slowly. The probe now samples the holder's interface, and takes the best 1 s within 10 s.
The failures that it has reported were at 16 to 39 kB/s against 375 kB/s, so none was marginal. Before the new pacer, 3 of 58 schedules failed it.

Rates above 4 Mbit/s are not compared, because they depend on the host. A peer that fell from 100 to 5 Mbit/s would pass.

One failure was the probe's own (seed 21046). It paired a receiver with a holder on the same LAN whose firewall drops inbound connections.
The tracker marks every LAN contact as reachable, so no connect-back is requested. That costs a fallback and breaks no promise. Such a holder now gets a receiver outside its LAN.

## Limits under `go test`

The race detector on a host with a load average of 300 exceeds any time limit that means something. The earlier implementation multiplied the
limits by 12 there. Now CI runs the same probes with only the 2-minute timeout, which still finds a leak or a missing path, and the
command enforces the limits. CI therefore does not notice a reduced upload rate.

## The peers' share of bytes

With the speed floor, peers supplied only 9 to 22% of the final upgrade on unshaped links, where 50% was required. Not counting bytes from
idle mirrors would let a swarm without any uploads pass. So a second upgrade follows with the lowest signed mirror rates, and the old check applies to it in full.
Under `go test` it may take up to five upgrades, which is weaker than before: a starved peer correctly falls back after 2 to 4 s. The one CI schedule with slow links
reached only 39% on a host where a publish took 10 s, so its share is checked only by the command.
With fewer than 16 holders a waiting client used idle mirrors at once, even if one holder could have filled its downlink.

## Lying peers

| Option | Result |
|---|---|
| Extend the mock peers | They hold no data, so they are banned or ignored whatever they claim. Not built. |
| A rewriting proxy | It would need both TLS identities. Not built. |
| The real peer, with a call inserted into its two frame encoders by `go build -overlay` | Chosen. The liar is otherwise honest, and the product has no hook. |

| Commit | Storms at once on 8 cores | Lies | Over twice the honest p99 | Only over the server bytes |
|---|---|---|---|---|
| 8037070 | 6, with a load average above 100 | 249 | 6 | 28 |
| 0be9919 | 3 | 245 | 1 | 6 |
| 6723680 | 3 | 245 | 0 | 4 |

The first row is invalid: lies that changed no message took 11 to 14 s as well, against 9 to 11 s for the honest storms, which ran only three at once.
I had attributed its worst results to subscribers that decline offers; after a scheduler revision and without saturation those lies passed. The two causes were not separated.

All seven misses of the second row are lies for which the tracker closes the connection. The liars then have no neighbors, and download from
servers that have 14 Mbit/s in total, in competition with the first copies. Three misses of the third row are of that kind, and the other inflates `upload_rate`.
These storms lie near both limits, so the difference between the two rows is probably noise.

## Campaigns

| Commit | Passed | Failures |
|---|---|---|
| 8037070 | 43 of 45 | Seed 21046, above. Seed 21017: a replica's switch took 4.9 s, and missed the 5 s; the cause was not found. Alone on a machine at 6723680, it took 1.3 s. |
| 0be9919 | 40 of 40 | |
| 6723680 | 100 of 100 | |

No campaign violated a promise. The records cover P1 to P5 and P8. Of P6 they cover only that an offline peer refuses `InRelease`, and they do not cover P7 or withdrawals.

One passing schedule showed a defect. In seed 30036 every mirror answered 503, and the sustained phase took 99 s, and 90 s in a second run.
A download left busy mirrors for the origin only after 10 s without any piece, so each file from the origin delayed all others by 10 s.
A build that counted only the mirrors' pieces took 13 s, and that is the rule now. The 2-minute timeout nearly hid this: read the slowest passing schedules too.

## Review of the fault tests that others changed

| Test | Change | Verdict |
|---|---|---|
| Restarted peer without sources; head from a remembered peer; prefetch | `InRelease` now needs a confirmation | As strict; P6 requires it |
| Three generations with apt; sharing off; monthly limit | Servers are stopped instead of losing a race | As strict about uploads. They no longer show that peers are preferred; the peer share phase does. |
| Hanging mirror delays no switch | Counts requests that last until the timeout, instead of timing | As strict |
| Disconnect cancels pipelined requests | Only for apt; a new test covers other clients | As strict together |
| Last byte waits for durability | Only for ranges that include the file's last byte | P3 is narrower, on purpose, and the manual says so |
| Three tests of the origin's first copies | Deleted with the old scheduler | Weaker; ported on request |
| Recovery time after an interruption; 1.5 copies for twelve replicas; 1.2 copies for a LAN; the multi-host restart | The old limit applies only with `-idle-host` or `-plan` | **Weaker in CI**, unchanged with the flag. A correct product exceeds these limits on a starved host. With the flags, the first three passed three times, and the last once. |
| Poller, key blocks, raw disk calls, hole punching in databases | Deleted with their code | Nothing to replace |

A second review, on 798514c, found four more tests that are weaker than before:

| Test | Change |
|---|---|
| `TestStormFinishesMostlyFromPeers` | Sums the server bytes of three seeds. **This hides a miss:** seed 1 takes 34.8 MB, and its limit is 33.5 MB. |
| Peer share phase | Five attempts under `go test`; the `faults` command is as strict as before |
| Tracker load | Deadline of 68 s instead of 8 s |
| Benchmark harness | Timeout of 5 minutes instead of about 1, and fewer apt files |

The new liveness probes have only a 2-minute timeout under `go test`, which would miss the failures of seeds 40021 and 40050.
