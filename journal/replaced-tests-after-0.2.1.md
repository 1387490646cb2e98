# Independent check of the tests that changed after f16bded

This check is model-labelled. Its author wrote none of the changes, and read the diffs of the Go tests since f16bded and of the scripts since their move
(9ce5f7f). The mechanical merge of the script library (82743aa) and the move itself were not read line by line, and neither were the changes to the simulator
and the multi-host driver. "Changed promise" means that the project's design ends or replaces the old promise.

| Tests | Verdict |
|---|---|
| Literal generations became first + n - 1 | As strict. |
| Deleted or retargeted tests of running 0.1 and 0.2.0 nodes; legacy peers; the new-swarm marker | Changed promise. Tests of their stored state remain. |
| `TestAptBehavesAsWithoutPkgswarm`: release requests | Changed promise. It requires exactly stock apt's release requests. |
| The same test ignores requests for `.pkgswarm/state` | Changed promise, and only at the archive's servers. Their number is not checked. |
| Three apt tests that do not count `InRelease` | Changed promise. They set no limit, but the differential test does. |
| `apt/mirror-list-fails-over` compares errors without the host | Changed promise. Exit codes, files and requests stay equal. |
| `withdrawal/hold-applies-after-kill`, `apt/private-source-is-not-prefetched-in-clear-text`, `network/nat64-*` | Only the set-up changed. |
| `apt/printed-uris-exist`, the two scripts of missed withdrawals, the restarted voter, theft with a lost archive, the restored disk, retired paths, bit rot, the incomplete export | They were expected failures that no implementation can pass. Each asserts a weaker, stated promise. |
| Four scripts that gained replicas | Same assertions. Without replicas the old failures remain, and no script shows them now. |
| The archive directory's scripts and Go tests; older dates | Changed promise. The old assertion follows the advice of the new error. |
| `TestSecondHeadOfOneGeneration...`, epoch tests | Same assertions. The test signs the second head itself. |
| `clean` tests | Stricter: the old assertion follows `clean --all`. |
| `export/held-restore-is-verified-after-unhold` | **Weaker**, by the changed promise on exports: after a restore from a held backup, corrupt exported files stay until `unhold`. |
| Export unit tests; the catalog's retired copy | Changed promise. A refresh repairs external changes only after `verify` or the daily check. |
| `TestLateSlowdownResumesAtAnotherMirror` | **Was looser than necessary.** A corrupt successor may now cost 13 s instead of 20 s, and requests to the slow mirror are counted again. f16bded allowed no delay. The rest is the price of resumption: the slow mirror sends its prefix again, however long that is. |
| `TestDryRunKeepsTheSlowTransfer...`, `TestHedgedTransferOnASharedLink...`, `TestUnverifiedProgressGrowsAcrossARestart` | **Had no equal replacement; restored** in `resumption_test.go`. The limits are the old ones, except 10 s more after a corrupt mirror, and a third transfer. |
| The other hedging tests and scripts | Changed promise; the byte limits are stricter. |
| `network/ipv6-change-keeps-ipv4-download` | **Passed although the fault remains.** `--without-range` is an expected failure: 115 s and 9.3 copies, against stock apt's 12 s. |
| `TestOnlyAnArchiveAccessWithoutProgressIsAbandoned` | Five tests of `archiveaccess` replace it. |
| `e2e/imports_test.go` | **Looser:** `aptmethod` moved to the top layer, and may import storage and transfer. No promise depends on it. |
| Fault schedules: 8 processors for each instead of 10, beside other CI jobs | The limits are equal, on a busier host. |
| One scenario runner and concurrent CI (45d781f) | Stricter for scripts, because controls run. The upgrade tests no longer run with 0.2.0, whose nodes need not work in the swarm. |
| Peer share counts exporting peers as peers; `killed-workers` kills only delta workers; one delta script needs an idle host | The first two keep their earlier meaning, except that duplicate pieces from an exporting peer now count as bytes from peers. No fault schedule kills the archive writer. The script's assertion is unchanged. |
| `TestUpgradesContinueOnANearlyFullDisk` has `--retained-generations 1` | **Weaker**, because P3 now protects every served generation: with the default retention, a small store refuses packages where f16bded evicted. A new test checks the refusal and its end. |
| `TestStateOfEveryReleaseOpensWhole` | Stricter: three releases instead of one. |

## Every Go test of f16bded that is gone

There are 27. This list is model-labelled. "Ended" names the row of the changelog's [changed promises](../CHANGELOG.md#changed-promises).

| Test of f16bded | Successor, or the promise that ended | Commit |
|---|---|---|
| `TestCopyOfTheNewSwarmMarkerIsInvalid` | Ended: a swarm starts at generation 1. There is no marker. | b843ebc0 |
| `TestLegacyPeersAreKnownAfterAConnection`, `TestUpgradedOriginAssumesLegacyPeersUnlessItIsRestored` | Ended: nodes of 0.1 and 0.2.0 work in the swarm. | b843ebc0 |
| `TestArchiveGetsTheRemovalOfTheLastMirrorAndNeverShowsItsPath` | `TestArchiveGetsTheRemovalOfTheLastMirror`. The rest ended: the roster carries the archive's path. | 6b55f14a |
| `TestRestoredOriginMergesTheStatesOfBothArchiveDirectories` | Ended: the same row. `TestOriginKeepsTheDirectoryThatAnEarlierReleaseStoredInTheRoster` covers the upgrade. | 6b55f14a |
| `TestDownloadLimitStartsNoHedgedTransfer` | `TestDownloadLimitChangesNoMirror`. This row and the next seven follow the end of the request to a second mirror. | cba0a707 |
| `TestDryRunKeepsTheSlowTransferUnlessARestartIsFaster` | `TestSecondMirrorDelaysASlowFileInAFullStoreOnlyIfItIsCorrupt` | cba0a707 |
| `TestEquallySlowMirrorsWithoutPieceHashesCostTwoTimeouts` | `TestEquallySlowMirrorsWithoutPieceHashesSendEachByteOnce` | cba0a707 |
| `TestHedgedTransferOnASharedLinkEndsAfterOneTimeout` | `TestChangeOfMirrorOnASharedLinkWastesAtMostOneTimeout` | cba0a707 |
| `TestHedgedTransferReservesItsCopy` | `TestResumedFileNeedsTheSpaceOfOneCopyAndReportsGrowingProgress` | cba0a707 |
| `TestHedgedTransferSurvivesTheFailureOfThePrimaryOne` | Ended: there is no concurrent transfer. `TestOneCorrectMirrorCompletesAFileAmongFaultyOnes` covers a mirror that fails. | cba0a707 |
| `TestLateSlowdownKeepsUnverifiedBytesUntilAnotherMirrorDelivers` | `TestLateSlowdownResumesAtAnotherMirror` | cba0a707 |
| `TestMirrorWithARateSendsNoHedgedCopyForAGrant` | `TestMirrorWithARateSendsOneCopyForAGrant` | cba0a707 |
| `TestRetiredCopyAppliesOnlyIfIntactAndOfAnEarlierGenerationOfTheEpoch` | Ended: a peer recovers its state from its export. `TestAddRetiredEntriesStagesSelectedEntriesOfIntactListsAndLearnsNoGeneration` covers the signed lists. | 7d4202e5 |
| `TestRetiredCopyDoesNotCommitTheStagedGeneration` | `TestAddRetiredEntriesDoesNotCommitTheStagedGeneration` | 7d4202e5 |
| `TestCleanKeepsTheCurrentGenerationAndTheOneLastServed` | `TestCleanKeepsTheCurrentGenerationAndEveryServedOne` | 7d4202e5 |
| `TestOversizedOverridesAreTruncated` | `TestOversizedOverridesAreRejected` | 4e37e20c |
| `TestSelectSuiteRootsExcludesARepositoryInASubdirectory` | Its function is gone, because [holds apply to lists](holds-on-lists.md). `TestOnlyALaterVersionOfAHeldSuiteViolatesTheHold` and `withdrawal/hold-leaves-other-repository-current.py` keep the promise. | 4e37e20c |
| `TestOnlyAPlausibleDateReplacesALaterOneInTheFuture` | `TestOlderDateReplacesOneInTheFutureOnlyForTheNamedSuite` | 3fd20296 |
| `TestOnlyAnArchiveAccessWithoutProgressIsAbandoned` | `TestSlowAccessDoesNotStallWhileItProgressesOrIsSuspended`, `TestRunWaitsThroughAStallUntilItMustYieldAndThenCancelsTheAccess` | f2680650 |
| `TestEffectsOutlastAFullOutboxAndAPeerThatNeverReads` | `TestEffectsOutlastAPeerThatNeverReads` | f851f315 |
| `TestIdleFailoverJitterGrowsWithTrackerPeerCount` | `TestFailoverWindowGrowsWithTrackerPeerCountUnlessAClientWaits` | f851f315 |
| `TestOversizedHeaderAndExcessConnectionsAreRefused` | `TestOversizedHeaderIsRefused`, `TestExcessClientWaitsForAConnectionSlot` | 6c88b3ff |
| `TestHolePunchConnectsTwoHostsThatDropInboundConnections` | `TestHolePunchConnectsTwoHostsThatBlockInboundConnections`. Its tolerated failure applies only to the added ICMP cases. | 01787855 |
| `TestLateDeltaFollowsWithoutAPublish` | `TestLateDeltaFollowsWithoutAHead` | 65c8bbbe |
| `TestPromiseHoldsUnlessItIsAKnownIssue` | The runner `e2e/scenarios/run` | 45d781f8 |
| `TestStateOfThePreviousReleaseOpensWhole` | `TestStateOfEveryReleaseOpensWhole` | c7d5a373 |

## A promise that became narrower

A mirror that has a package but not yet its release file is no longer used for it, even while every content server is down. f16bded used it.
[The reason](early-mirror-requests.md) is a cache that ignores the query.

## Attempts to break the changes

[Four regressions](bugs/regressions-of-the-mirror-check-resumption-and-export.md) were found and fixed. These attempts on real processes found nothing:

| Subject | Attempt |
|---|---|
| Export | Six random histories of 22 steps, two from an export of each earlier release: kills during a switch, restored or deleted state, foreign files, downgrades. A concurrent reader saw no missing file and no lower generation, and no foreign file was lost. |
| Served generations | Eight random histories of 24 steps after an upgrade from f16bded, with lost records and catalogs, and `clean` after each step. |
| Byte counts | One 2 MB package each from the origin, a peer, an exporting peer and a mirror was counted exactly, under the right source. |

From reading only: the export treats two kinds of file as its own although an operator wrote them, a replacement at a path that the catalog lists, and a copy of stored content.

## Tests that changed from 13696d09 to 042bcad1

This check is model-labelled too. Its author wrote none of the changes, and read every hunk that changes or deletes a line of an existing Go test or script.

| Tests | Verdict |
|---|---|
| `TestStormsBesideIdleMirrorsFinishMostlyFromPeers` | **Was looser; restored.** Seeds 0 and 2 could exceed their limit. The three added seeds stay. |
| `TestDamagedDeltaIsRefused` | **Was looser; restored** to every 50th byte instead of every 97th. A delta that ends after its patches now opens, and its rebuild must fail. Supplements are not damaged here. |
| `TestNeighborThatWithholdsPiecesCannotBlockFallback`, `TestLargeOffersDoNotPostponeTheFallbackOfAnotherBlob`, `TestPiecesLeftToTheLANAreExcludedUntilItStalls` | Same limits, but now only for a waiting client. **A prefetch beside a withholder had no test;** `...CannotBlockABackgroundFallback` adds one, with 45 s more. |
| `TestSchedulerIsNoSlowerAndUsesServersNoMore` | Changed promise P7: `slow-holders` seed 20 may take 6 s instead of 1.5 s, and the p99 of `long-tail` 2.6 s instead of 2.2 s. Four limits of server bytes are stricter. |
| `TestMissOfARetiredFileAppliesOnlyToRetiredFiles` | **Looser:** three misses instead of one exclude a mirror. That fixed `transfer/retired-miss-keeps-mirror`. |
| `TestOversizedHeaderAndExcessConnectionsAreRefused` | An excess client now waits instead of being refused. `TestExcessClientWaitsForAConnectionSlot` still checks the limit. |
| `TestOneAddressCannotOccupyEveryConnection` | As strict for busy connections. Idle ones are evicted, which the limiter's test checks. |
| `TestIdleFailoverJitterGrowsWithTrackerPeerCount` | `TestFailoverWindowGrowsWithTrackerPeerCountUnlessAClientWaits` has the same four windows, measured, and three more cases. |
| `TestEveryAnnounceIsAnsweredAfterTrackerIsKilled`, `TestEveryMultiplexedAnnounceIsAnsweredAfterTrackerIsKilled` | Same assertions on a recorded load, counted for each peer instead of each announce. |
| `TestQueuedAnnounceIsAcknowledgedBeforeThePeerTimesOut` | Stricter. |
| `TestEveryScenarioHasAPlayableTrace` | Looser only for a machine that has prefetched, which does store what it requests. |
| `TestLateDeltaFollowsWithoutAPublish` (now `...WithoutAHead`), `delta/late-retries-keep-retention` | Changed promise. Both require the delta or the retired file without a new generation. |
| `TestLaggingPeerAppliesChainFromStaticMirror`, `TestPrefetchStoresWhatAptWouldDownload`, `recovery/first-voter-catches-up-before-voting`, `delta/late-undo-restores-delta` | Only the set-up changed. |
| `delta/corrupt-prepared-delta-is-not-published` | Same bytes, from all segments. It waits up to 30 s for them, so it would miss a corrupt delta that is replaced in that time. |
| `TestPackagesOfDpkgAreRebuiltOrRefused` | gzip and uncompressed packages are no longer refused; `TestOtherCompressionsHaveDeltasForThePlainForm` covers other compressions. |
| `TestModifiedSectionWithValidChecksumIsRefused`, `FuzzRebuildPart`, `FuzzHeader`, `FuzzGenerate`, `TestPublishedDeltaRemainsDecodable` | As strict, for both versions. The 90 cases of each version are divided between the two forms. The plain form of version 1 may be wrong at this layer; the signed list refuses it. |
| `plain/untrusted-list-is-not-used --modified` | The old test was wrong: it required a failed update, against P6. The list must still not be stored, and dpkg must get published files. |
| `plain/missing-list-does-not-fail-update`, `TestListHasOnlyCompressedPackagesAndIgnoresAnEarlierList` | The list has no compressed copy any more. The script is stricter. |
| `recovery/second-theft-recovery-outranks-thief`, `recovery/rotation-after-joint-restore-keeps-retired-files` | Stricter. `--lost-record` has the former assertion. |
| `cli/doctor-names-applicable-fix` | It accepts the advice to restart the origin, also for a running one. Otherwise stricter. |
| `TestEarlyFetchLeavesNoMissInACache`, `TestCheckOfANewSuiteLeavesNoMissOfItsReleaseFile`, `TestHolePunchConnectsTwoHostsThatBlockInboundConnections` | Stricter. |
| Scripts that lost a failure marker or gained a variant; tests that follow new signatures; the other tests of `doctor`, `monitoring`, `rotation`, `sourcetable` and `report/` | As strict or stricter. |

## Tests that changed up to 40cdcce4

This check is model-labelled. Its author wrote none of the changes, and read the test diffs from 042bcad1 on. For the first four rows,
which are older, it read the resulting tests or the history only.

| Tests | Verdict |
|---|---|
| `TestEffectsOutlastAFullOutboxAndAPeerThatNeverReads` | Now `TestEffectsOutlastAPeerThatNeverReads`, because the tracker has no outbox. It had no assertion, and now requires that no time passes. |
| `BenchmarkTableAnnounce` | Removed with its synthetic workload. The load generator replays recorded traffic. |
| `TestHashBlobGivesTheSameHashesOnTwoCores` | Only renamed, to `TestHashBlobGivesTheSameHashesOnSeveralCores`. |
| `TestSchedulerIsNoSlowerAndUsesServersNoMore`, `shared-router` | The limit of server bytes fell from 15.7 to 10.1 MB, and [rose to 12.5](fewer-announces.md#two-tests-depended-on-one-draw). That is stricter than at first. |
| `TestQueuedAnnounceIsAcknowledgedBeforeThePeerTimesOut` | It requires exactly 4 acknowledgements instead of 8, because their interval rose to half of the peer's timeout. The guarantee is the same, with less margin. |
| `recovery/restored-origin-withdraws-deltas` | As strict. Its publish needs `--delta-timeout` to wait for the delta. It requires the deletion of every segment. |
| `packaging/test/guest` | Changed promises: the downgrade to 0.1.0 runs `apt disable` first, and the mirror may get a request for `InRelease`. |
| `TestHolePunchConnectsTwoHostsThatBlockInboundConnections` | **Looser, and not restored:** the [open race](real-networks.md) between routers that send ICMP errors failed a CI run. It is an expected failure in at most one of those six cases, whatever ends that punch. The old test needs a fix of the race. |
| `transfer/plain-file-resumes-at-another-mirror` | **Looser, and not restored:** its limits are unchanged, but it runs with the idle-host scripts, so nothing checks them under load. `--corrupt` exceeded its 10 kB of excess by 13 kB in a loaded CI run, and by 1 to 2 kB in 5 of 24 parallel runs. In 12 runs each, 13696d09 sent as much as the current program. Probably the mirror keeps writing to a response that a delayed peer is about to close; that is not confirmed. |

## Tests and benchmark criteria that changed after 40cdcce4

This check is model-labelled. Its author wrote none of the changes, and read every hunk that changes or deletes a line of an existing test, script or
benchmark criterion. The formulas of the bound, the wire time, the allowance and the scenarios' limits did not change.

| Tests | Verdict |
|---|---|
| `TestSchedulerIsNoSlowerAndUsesServersNoMore`, `shared-router` | **The old row fails, and the waits did grow**; see below. The new row is as strict for its own seeds. The other rows are unchanged. |
| The benchmarks' check of the idle round trip | Stricter, but an overload that lasts for the whole run **passed; restored.** The configured round trip limits it again. |
| `TestVectorImplementationEqualsTheSpecification` | Removed with the assembly that it compared. `TestSymbolsOfArbitraryRowsAreDecoded` tests the remaining implementation. Unlike the old test, it decodes no random bytes; `TestDamagedDeltaIsRefused` and `FuzzRebuildPart` decode damaged ones. |
| `TestLongSkewedStreamStaysNearItsEntropy`, `TestNumbersOfEveryMagnitudeAreDecoded` | As strict. The learning rates have another unit, and the drift is limited in both directions. |
| The stored delta of format 2 | Regenerated, because that unreleased format changed. The one of format 1 is unchanged. |
| `TestStormsBesideIdleMirrorsFinishMostlyFromPeers`, `transfer/sequential-client-meets-speed-floor` | Stricter: each lost an expected failure. |
| `packaging/removal-deletes-server-socket` | Stricter: all earlier units, and an instance of the new template unit. |
| `TestFailedUpgradeCountsAsInfiniteWait` | As strict: an infinite wait must fail a finite limit. |
| The multi-host criteria | Now those of the `storm` scenario: wire time + 4 s instead of 1.5 x bound + 5 s, and 2% of the demand with the allowance instead of 3% without. The origin and the payload gained limits. Waits count from the real acknowledgement. The checker of promises is unchanged. |
| The multi-host set-up | **Not comparable with earlier runs:** the untimed generations have no rate limits, and 25 s follow them instead of 50 s. The trackers divide 50 Mbit/s instead of having 10 each. As before, they do not share the origin's uplink, as they do in the reference storm. |
| The test bed's counters | As strict: the queue's counter charges the headers of every frame. |
| `TestRunResumesAfterARestartAndReportsOnlyTheLostFiles`, `TestTrackerIsBusyWhileItUsesMostOfItsCores`, `TestConnectRequestCrossesTrackers`, `TestEffectsOutlastAPeerThatNeverReads`, `TestQueuedAnnounceIsAcknowledgedBeforeThePeerTimesOut`, `plain/missing-list-does-not-fail-update` | Stricter. |
| `transfer/rare-package-outlives-its-downloader` | **Looser, and not restored.** d1ec3312 removed its mirror, because a single installation of a cached package now uses idle mirrors for the speed floor. With the mirror, the second download took 737,856 server bytes instead of 0 (one run). No script limits those bytes now, and offload that was measured before d1ec3312 may be too high. |
| Tests that follow new signatures | As strict. |

### The shared router became slower

aedc3968 replaced seed 1 with seeds 1 to 3, because the median of one seed is noisy. That is true, but twelve seeds were too few to show that nothing had changed.
These are simulated means for 35 peers, as p50 in s, p99 in s and server MB:

| | Seed 1 | Seeds 1 to 3 | Seeds 1 to 12 | Seeds 37 to 96 |
|---|---|---|---|---|
| Limits | 4.5; 11.1; 12.5 (old) | 7.8; 12.3; 11.8 (new) | | |
| 40cdcce4 | 2.18; 10.05; 8.67 | 7.06; 11.62; 8.22 | 7.85; 10.73; 9.14 | 9.74; 12.60; 10.96 |
| d8996147; 445cacd2 in the last column | **4.87**; 9.13; 9.07 | 7.34; 10.82; 10.65 | 7.84; 10.81; 9.37 | 10.17; 13.07; 10.43 |

| Commit, in order | Seeds 1 to 60 |
|---|---|
| 40cdcce4, and still c5396b8e | 9.19; 11.88; 10.47 |
| **0aedd66c**, no supplement from a renewal or beside an unlimited grant | 9.47; 12.35; 10.15 |
| c5497c1c, standing grants | 9.63; 12.42; 10.21 |
| bf01d1cb | 9.69; 12.37; 10.28 |
| **8b67f02e**, the pacer's filter of jitter | 9.99; 12.82; 10.22 |
| 445cacd2 | 9.92; 12.73; 10.30 |

The waits grew by 4 to 8%, and the server bytes fell by 2 to 5%. That is within the 15% that every row permits, so no row with this margin detects it.
The new row stays: it is 10%, 6% and 44% above the values of 40cdcce4, where the old one was 106%, 10% and 44% above them.
The cost was not removed, and was not measured with real processes.

### New tests under mutation

`TestSecondTrackerIsDialedLaterInALargeSwarm` and the four tests of standing grants each fail when their rule is removed.
Two further mutants passed the scheduler's tests: a standing grant withheld a vote, or was renewed locally after its revocation.
`TestStandingGrantIsRenewedAtTheTrackerWithAVoteOrAfterItsRevocation` fails for both.

**`TestStormKeepsItsServerBytesWhenAllTrackersRestart` is weak.** It fails without the restart, but passes without the deferral of leases,
without the retry time, and without the early reconnection of a waiting client. Its 40 peers stay within 1.5 times the bytes in each case.
[A later test](expected-failures.md#the-restart-of-all-trackers) detects the first and the third.

## Tests and checkers that changed after 601539fb

This check is model-labelled. Its author read every hunk that changes or deletes a line of an existing test, script, checker, fault schedule or benchmark.
It wrote only the last row's changes, the restored waits of the rolling upgrade, and the two stricter rules of G2. No benchmark criterion changed.

| Tests | Verdict |
|---|---|
| `TestSchedulerIsNoSlowerAndUsesServersNoMore` | Stricter: `storm` may take 10.4 instead of 23.0 server MB. The other rows and their expected failures are equal. |
| The inflated upload rate, the hole punch, the storms beside idle mirrors | The same conditions, through `testcheck`. |
| The store's `writePrefix` | The same assertions. The old wait was wrong: it rescheduled the sync whose end it awaited. |
| `TestSourceCheckFailsOnlyWithoutData`, the tests of the known issues' page, `apt/hold-ignores-remote-list-of-other-archive`, `recovery/other-download-does-not-delay-lost-file` | Stricter: more cases, or no failure marker. |
| `delta/one-slow-response-does-not-select-rebuild` | Its old case is unchanged. |
| `withdrawal/process-limit-hides-no-withdrawal --seven-mirrors` | **Was looser; restored** by bb044bdb. It accepted a lack of processes as the refusal, and no test showed that [other packages failed too](bugs/hung-archive-hides-withdrawal.md). |
| `packaging/rolling-upgrade-serves-apt` | Its wait for a delta was wrong, because apt never waits for a build; the new one is stricter. **Looser, and partly restored:** 926254bb stopped requiring upgrades after each node. They are required after each role again, in both directions, and after the first tracker's upgrade. |
| The fault schedules' upload probe | The same limits. The old probe was wrong: a relayed copy gave the file a second source. |
| The fault schedules' `rotate-key` | With replicas it adds `--accept-roster` after that refusal, as the guide does. No schedule checks the refusal itself. |
| `packaging/test/guest` | Every step remains, and `report` gained an assertion. The failures and `serve` now start from a fresh installation. **Was looser; restored** by 926254bb: the purge did not follow the upgrade from 0.1 with modernized sources. |
| The recorder's R8, for a file that was in apt's cache before | As strict. Without `--plain` that cache is empty. With it, apt starts no method for the file, and the new rule about dpkg applies. |
| The recorder's G2, for a cut-off peer whose own export is a mirror of the roster | **Was looser; restored** by 45ebe72c, which [fixed that bug](bugs/own-export-confirms-head.md). A new rule requires every peer without a network to refuse `InRelease`. |
| The recorder's G2, for a mirror that is rolled back or an unreachable upstream | Only `--upstream` has these faults, so no earlier run loses a check. During a rollback the rule was skipped; it now requires that apt's lists do not go back. |
| The recorder's P4, after a restore of the origin | It exempts the replaced content of mutable paths. The old rule was wrong: no index lists that content, and no path serves it. |
| The recorder's rule that a publish succeeds | It exempts the refusal for disagreeing clocks, only if no majority has one offset. The old rule was wrong: that refusal is documented. |
| The recorder's rule to follow within 20 s | It starts 20 s after the peer's first start. Without `--upstream`, nothing was acknowledged before. |
| The recorder's D5 and D6 | Stricter: an unexplained failure of a rebuild is a violation, and D6 covers every full replica. |
| `nginx` with several publishes, `package-storm --stock-apt`, `publish-time` | New runs. `publish-time` also waits for idle replicas, after it has taken its figures. |
| Fifteen scripts that repeated five set-ups | They share them in `lib/`, with the same limits. Two further scripts became the variants `--without-undo` and `--lose-catalog`; the latter's control now loses no file. |
