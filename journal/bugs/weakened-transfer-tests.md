# Tests of the data path and of the fault runner were weakened

- **Found by:** a model's comparison of the tests of b9e6a2a and 4d16dda.
- **Symptom:** Looser limits, longer timeouts, retries, smaller workloads and deleted tests.
- **Cause:** Failures on busy hosts, and a new scheduler.
- **Fix and tests:** see below. Waiting clients take bytes from idle mirrors by design, so tests of the peers' share sign the lowest mirror rate.

## Restored

| Test | Now |
|---|---|
| Fault schedules: peer share | One attempt, also on shaped links. With `-idle-host` the limits on times, rates and server bytes apply too. |
| Fault schedules: load and record | All schedules start at once, and each publish hashes every file. |
| Checker | Delta paths are exempt only in schedules with deltas. |
| Rolling upgrade | Every failed upgrade fails the test. |
| Exchange, mirror and UPnP tests | Default stall timeout, and no retries. The conformance suite repeats only the fetches that it interrupts. |
| Tracker load; benchmark harness | 8 s; the derived timeout and the default mirror delay |
| Multi-host restart | CI passes `-plan`. |
| `SharingOffDownloadsFromPeersAndUploadsNothing`, `MonthlyUploadLimitExemptsTheLANWhileServersRun` | Servers run. The variants without servers remain. |
| `StormFinishesMostlyFromPeers` | Each seed, with the earlier limits of server bytes and duplicates |
| `ResultDoesNotDependOnCoreCount`, `BlockedReaderGetsItsPiecesFirstWhileOthersProgress` | Earlier workload and assertion |
| `LateRelaysShareAllCurrentDownloaders` | Default leases. It failed: see [the bug](late-relays-share-few-downloaders.md). |
| Deleted tests of the origin's credit, upgrade sizes (2), the pacer (3) and relays for a popular file | Ported to the present code |

## Replaced, because the behavior has changed

| Test | Change and replacement |
|---|---|
| `NeighborThatDeclinesToBridgeIsReplaced` | The earlier blob needs two relays. Exact counts are checked for both sizes. |
| `MirrorMissGivesOriginAccess...` | A second downloader of a file without holders gets origin access. `OriginAccessWithoutAMirrorMiss...` checks each of five peers, and `OneMirrorMissGivesOriginAccess...` the effect of the miss alone. |
| `ConcurrentRequestersGetOneLease...` | That grant is a second reply. A third fails. |
| `CoverMatchesModel...` | Relays are not counted. The count is exact, except for a relay that was a downloader before and has not left since. |
| `OriginRanksAnUrgentSubscriberHigher...` | The origin ignores urgency. `OriginRanksATinyBlobFirst...` requires that. |

## Unchanged

| Test | Reason |
|---|---|
| Checker: a lowered size limit excuses losses; metadata damage omits the export | That fault and the export are new in the schedules. Every earlier fault is checked as before. |
| Mirror fault tests in virtual time; `UnreachableNeighborIsAFastRelay...`; the runner's client | Same assertions. The fault schedules apply mirror faults over TCP. The relay thresholds are now relative to the neighbors. |
| `FuzzParseHeaders` | -1 is the valid unknown size of `Content-Range`. |
| `ClientSendsTheSameRequestsAsApt` | The client stands for apt's own HTTP method. |
| Benchmark harness: apt's files | Real apt takes the newest version, so the earlier list depended on a race. |
| Deleted tests of congested leases, a generation's cost and the send buffer (3) | Their code is gone. `OriginSessionCompetesOnlyWithASilentServer` and `BlockedCallsOfAPolledConnectionResumeOrEndWithClose` cover its successors. |
| Gaps of newer tests: sampled disk faults, no real apt or withdrawals in the schedules, no liveness probes with deltas | Not addressed |

## Expected failures, which need speed work

| Miss | Test |
|---|---|
| P7 on a fast link, and without a tracker | `e2e/scenarios/transfer/download-meets-speed-floor.py` |
| Deltas without their installed files | `e2e/scenarios/delta/missing-bases-do-not-delay-upgrade.py` |
| Server bytes beside idle mirrors | `e2e/scenarios/transfer/idle-mirror-does-not-replace-peers.py`; seed 1 of `StormsBesideIdleMirrorsFinishMostlyFromPeers` |
| The simulator's server bytes of 93e4b32 | `missedServerSize` in `speed_test.go`. The lowest mirror rate does not restore them: `storm` then has 12.5 MB against 10.4. That commit first set the limits, so its seeds stay. |
| An inflated upload rate makes neighbors use servers earlier | `InflatedUploadRateStillAdvancesTheRequestForServerBytes`. It shows a likely mechanism; only `pkgswarm-bench lies` measures the bytes. |
