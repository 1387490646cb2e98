# Final promise check

The checker and the tests could share a blind spot with the code. A model that wrote neither listed
the promises from the design and the user documents, compared the list with the checks, and probed
the gaps with real processes.

## The promises and their checks

| | Promise | Fault schedules | Other check |
|---|---|---|---|
| P1 | A number means the same bytes, also after a restore or with two origins | Yes, by file | Model check |
| P1 | A complete file matches the signed index | Yes | |
| P1 | A piece is verified before it is stored, forwarded or served | Only when served | `store`, `exchange`; large-file probe |
| P1 | Corrupt data is deleted and fetched again | Only after `verify`, in peers' `blobs/` | `CorruptFilesAreFetchedAgain` |
| P2 | Listings and mutable paths come from one generation | Yes, for one suite and architecture | |
| P2 | The generation never decreases | Yes, with one damaged file per fault | Defect 4 |
| P2 | A switch waits for the used apt indexes, and a replica's for every file | No | New: `ShownGenerationHasItsRequiredFilesWithoutAnySource` |
| P2 | Retired pool and by-hash paths stay answerable | No: a refusal passes | `AptInstallsFromListsOfAnEarlierGeneration` |
| P2 | An export is one complete generation | No | `DiskFaultInExport...`; defect 1 |
| P2 | A hold survives a restart | No | `HoldSurvivesACrashAndUnholdCatchesUp` |
| P3 | A reported file survives a crash and is not fetched again | Yes, but only mirrors record requests | `DiskFault` tests |
| P3 | Files of the current generation are never evicted | Only by `clean` and retention | `store`; eviction probe |
| P3 | Nor those of the incoming or the last served one | No | `CleanKeeps...` (last served only); defect 5 |
| P3 | A full store refuses new files | No | `FullStoreRefusesNewFiles...` |
| P4 | An acknowledged generation survives origin restarts | Only by the order of later acknowledgements | `DiskFault` tests |
| P4 | Its files are durable at the origin | No: the next publish would restore them | `DiskFaultInPublish...` |
| P4 | Every connected peer sees it | Only the generations published after healing | |
| P4 | Any one path delivers the head | Partly | `e2e`: mirror, peer and origin alone |
| P5 | No wrong byte, whatever mirrors and peers do | Yes | |
| P5 | No lease, tracker or peer blocks the fallback | Yes, but no tracker lies | `scheduler` |
| Docs | A frozen swarm hides no update | No | `FrozenSwarm...`; defect 2 |
| Docs | A withdrawal persists and reaches every node | No | `e2e/policy_test.go`; defect 3 |
| Docs | The first `swarm.toml` joins after rotations and a rebuild | One rotation | `FirstSwarmFileVerifiesAfterTwoRebuilds...` |
| Docs | Inputs are bounded, and no message causes a forbidden dial | No | Limit, policy and fuzz tests |

## Defects

All five were in the gaps above. Each regression test failed before its fix.

| | Symptom | Fix | Regression test |
|---|---|---|---|
| 1 | A replica that lost its store deleted the valid files of its export. | Copy them back, verified, before the export is refreshed. | `ExportOutlivesTheLossOfTheStore` |
| 2 | A frozen swarm hid updates indefinitely if the mirror needed over 2 s. | Wait 10 s for the first mirror. An unreachable one now delays `InRelease` that long once the head is 5 minutes old. | `FrozenSwarmDoesNotHideANewerMirror` |
| 3 | A restored origin that reached no tracker reverted a withdrawal with its next roster change, whose sequence came from the clock. | Add only 1 to an unconfirmed sequence. Refusing the change would prevent the replacement of a lost only tracker. | `IsolatedOriginWithAnOldRosterRevertsNoWithdrawal` |
| 4 | A peer without `catalog.db` and `state` served a stale mirror's older `InRelease`. | Ignore heads below the generation last served. | `PeerThatLostItsCatalogAndStateServesNoOlderRelease` |
| 5 | `InRelease` was served although `peer.json` could not be written, so a crash left that generation's files evictable. | Refuse it. | `ReleaseIsRefusedUntilItsGenerationIsRecordedAsServed` |

## Probes that found no violation

| Probe | Result |
|---|---|
| Twelve 21 MB files on three peers, with kills and 248 overwrites in partial files, blobs and hash lists | No wrong byte in 127 range responses; no corrupt piece forwarded |
| A 4 MB store under 40 generations of 4.8 MB, with concurrent requests, `clean` and kills | 680 responses and 280 refusals; no live file lost |
| Paths with `%`, `?`, `#`, `:` and spaces, and sizes at the piece boundaries, from a mirror alone | Correct; kept as a test |

## Fault run

Commit 310627c, which includes the five fixes, on a shared 32-core machine (load average 26 to 134):

```sh
pkgswarm-bench faults --seed 5001 --schedules 72 --parallel 6 --directory /dev/shm/f
pkgswarm-bench faults --seed 5073 --schedules 12 --parallel 6 --directory /dev/shm/f
```

All 84 schedules passed at the first attempt: 1,344 faults, 17,418 upgrades during faults, and 628,802 checked events.
Recovery took at most 31.9 s, and peers then supplied at least 93% of the bytes. Seeds 1 to 204 were not repeated after the fixes.

With `-every-write-step` at f23e8df, the tracker's scenario passed all 228 injections. The origin's was stopped after 1,426
without a failure: one power loss variant was past step 650 and still in the collection, probably because each
interrupted collection leaves more files for the next. (With a wait for that collection between injections, it ends after 1,051.) The three peer scenarios ran only their default three steps.

## Weaknesses that were examined afterward

| Weakness | Decision | Rejected | Test |
|---|---|---|---|
| `rotate-key --offline` on an older `state` reverted later withdrawals. | The new key's first start copies them from a tracker. A thief's withdrawals look the same, so a flag discards them: an unavailable file is the safer default. | Asking in `rotate-key`, which may have no network. A union on every node, which would make a thief's withdrawals permanent. | `OfflineRotationFromABackup...` |
| `publish` acknowledged a corrupt stored copy, and even dropped a valid import in its favor. | Verify a stored copy when its content is imported again; scrub daily; `publish --verify`. | Reading 90 GB in every publish. | `origin/scrub_test.go` |
| A held peer that lost its catalog needed a snapshot that nobody keeps. | `hold` regenerates the snapshots into the store. | Keeping old snapshots on servers, which grows with age. | `HeldPeerRebuildsALostCatalog...` |
| The holder of one corrupt file was banned. Credit for earlier deliveries did not help a new neighbor: 6 bans in 6 trials with 2 to 32 MB. | Count the rejections of one blob in one answer once: 0 in 9. A neighbor that rejects everything is banned after 65 answers instead of 65 pieces. | A higher limit, which depends on the window. | `HolderOfOneCorruptFileIsNotBanned` |
| Peers refuse `InRelease` while only trackers have the new index. | Unchanged: P5 allows a refusal, and the generation survives the origin's disk. | Serving the index from trackers: `InRelease` and the packages are files, which trackers lack. Serving the old `InRelease`, which hides an update that a mirror may have. | `GenerationThatOnlyTrackersHold...` |
| 0.4 to 1.3% of refreshes just after an acknowledgement showed the previous generation. | Unchanged: that generation is complete and not older than one already shown (P2), and P4 says "eventually". The release waits for a majority, and a peer asks one tracker. | A majority read for each refresh, which multiplies the trackers' load in a storm. Waiting for every tracker, which lets a paused one delay each publish. | |

## Second check: the changes since 0.1.0

Another model, which wrote none of the code, took the promises from the design and the documents and reviewed
`ac65420..525a957` against them. It read the simulator, the benchmarks and the upload ranking only in part or not at all.
These promises were new, or missing above:

| | Promise | Check |
|---|---|---|
| P3 | A relayed file is evictable only until it is reported | `RelayedFileIsEvictableUntilItIsReportedComplete`; defect 10 |
| P2, P4 | Returning the catalog's free pages loses no commit | By reading: only pages that are free in a durable commit are punched, and only without a reader |
| P5 | No relay, NAT or empty supplement budget blocks the fallback | `RestrictedPeerRelaysNothingAndTheRequesterFallsBack`; `isOverdue` depends on none of them; defects 6 and 9 |
| Docs | A paused, limited or LAN-only peer spends no traffic on others' files | Defect 8 |
| Docs | A withdrawal lasts until `withdraw --expire` | Defect 7 |
| Release | Nodes and state of 0.1.0 keep working | `e2e/compatibility_test.go`, in both directions and with piece numbers above 2^28 |

The tests of defects 6 to 9 failed before their fixes.

| | Symptom | Fix | Regression test |
|---|---|---|---|
| 6 | Until a session's first message, up to 1 s, TLS wrote alerts and key updates directly from `Read`. With a full socket the polling goroutine would wait for itself, which stops every session and the fallback timer. The test shows the blocking write, not a whole attack. | Buffer from `Poller.Add` on. | `UnrequestedWriteOfAPolledConnectionNeverBlocks` |
| 7 | After `withdraw --expire`, running stores still refused the content. Each publish of an archive with it failed until the origin restarted, and a running replica would then have switched without the file. | Each roster replaces the store's list. | `ContentIsPublishedAgainAfterItsWithdrawalHasExpired` |
| 8 | A relay kept downloading after a pause. A peer with `--max-upload-rate`, or with `--sharing lan` and neighbors over 10 ms away, accepted new relays. | Any restriction ends and refuses relays. | `RestrictedUploadPolicyEndsAndRefusesRelays` |
| 9 | A request that joined a relay at its end failed with "no neighbor needs the relayed file". | Start again. | `FetchThatJoinsAnEndingRelayStartsAgain` |
| 10 | A request that raced with `Store.Close` could report a blob that the saved list marked as relayed. | Omit blobs that are being loaded. | None; found by reading |

Two changed fault tests had lost an overlap:

| Test | Lost | Now |
|---|---|---|
| `DiskFault`, since 67bc13b | A fault during background work that resumes after the previous fault | Only `-every-write-step`, which otherwise never ends, waits for that work |
| `LostTrackerIsReplaced...`, since 6a59648 | A publish while voters catch up | That publish must succeed without reusing a number, and a second one after the catch-up must leave no gap. The protocol allows the first gap. |

| Probe | Result |
|---|---|
| One piece write blocks for 45 s | The peer uploaded nothing meanwhile. Two neighbors had its file from the mirror after 3.7 and 3.9 s. Its own download ended 0.1 s after the write, and nobody was banned. Left unchanged, because its fallback writes to the same disk. |
| Seeds 8001 to 8008 with a `--binary` script that runs ac65420 or c31155a at random for each start and command | All passed: 128 faults, 1,629 upgrades. Clock jumps have no effect on these binaries. |
| A search for runs of six repeated lines | Only imports, generated code, flag definitions and setup code in tests |

Every schedule passed at the first attempt, at load averages of about 70 to 155. All three commits include fixes 6 to 10;
525a957 adds the slower failover of idle peers, and bounds the origin's seed totals to blobs that it has sent.
5b264f7 no longer delegates leases to relays. This review and the schedules both missed that defect; a
[run with 1,000 peers](multi-host.md) found it.

| Commit | Kind | Seeds | Faults | Upgrades during faults | Checked events | Longest recovery | Least share from peers |
|---|---|---|---|---|---|---|---|
| 0339499 | Ordinary | 9001 to 9100 | 1,600 | 19,638 | 719,401 | 40.9 s | 97% |
| 0339499 | Dense | 9001 to 9080 | 1,280 | 7,723 | 504,314 | 35.3 s | 96% |
| 525a957 | Ordinary | 9101 to 9172 | 1,152 | 14,970 | 526,493 | 28.5 s | 89% |
| 525a957 | Dense | 9081 to 9140 | 960 | 6,017 | 383,071 | 35.9 s | 100% |
| 5b264f7 | Ordinary | 9173 to 9208 | 576 | 7,659 | 265,989 | 28.0 s | 100% |
| 5b264f7 | Dense | 9141 to 9170 | 480 | 2,667 | 192,795 | 28.2 s | 100% |

Earlier commits had passed seeds 1 to 204 (3,264 faults, 39,718 upgrades) and dense seeds 1 to 60 (960 faults, 6,075 upgrades).

A model that did not write the two restored overlaps (1252016) read them. The sampled disk faults overlap resumed
work again. The tracker test permits a gap in the numbers during the catch-up, as the design does, and no reuse.

## Third check: write-behind, sites and large storms

A third model, which wrote none of the code, listed the promises again and reviewed `0cd539d..54b8802`. It did not
review the simulator or the benchmarks, and read the rate controller only for overflow and blocking. The changes touch these promises:

| | Promise | Check |
|---|---|---|
| P1 | A buffered piece is verified before it is forwarded | `BufferedPiecesAreVerifiedReadableAndCommitted`; schedules with corrupt pieces and larger packages |
| P3 | No file is reported while a piece is only in memory | The commit flushes before it hashes and syncs; `-every-write-step`; defect 12 |
| P5 | No LAN fetcher, site, urgency or reported size blocks the fallback | `isOverdue` depends on none of them, and the values are clamped; schedules with a site |
| P5 | Skipped mirrors return when the origin fails or lacks a file | `mirror/bypass_test.go`; schedules without the origin |
| Docs | A peer that withholds pieces is banned | The downloader's rule is unchanged; every sustained `withhold-pieces` fault ended in bans |
| Docs | `--sharing lan` trades only on the LAN | By reading: the tracker returns before it adds a bridge, and the transport's filter is unchanged |
| Docs | The limits on input bound memory | Defect 11 |
| Docs | A Release file with an older `Date` is refused | Defect 13 |
| Release | Nodes and state of ac65420 and 0cd539d keep working | `e2e/compatibility_test.go` with each binary; schedules with mixed binaries |

Each test failed before its fix.

| | Symptom | Fix | Regression test |
|---|---|---|---|
| 11 | A tracker's overflow lists had a cap per file but none per peer. The connections of one address could have exhausted its memory. | A peer is in at most 1,024. | `OnePeerIsInALimitedNumberOfOverflows` |
| 12 | `EIO` in a background write deleted all pieces and told nobody. The download went on to its end, and apt's stream waited for that. | The next buffered piece restarts the download. | `FlushThatLosesPiecesFailsTheNextBufferPiece` |
| 13 | An origin whose clock was 10 years behind accepted an older `Date`, because the exception for correcting a future one applied. Dense seed 11223 found it: of two concurrent publishes the older archive became the later generation. Generation numbers never decreased. The defect is older than 0cd539d. | The exception requires a plausible new `Date`. The checker is unchanged. | `OnlyAPlausibleDateReplacesALaterOneInTheFuture` |

No changed fault test became less strict:

| Test | Change |
|---|---|
| `store/crash_test.go` | Renamed identifiers only |
| `e2e/interruption_test.go`, `testbed_test.go` | Stricter: recovery in 10 s instead of 20 s; the counters must include every frame's headers |
| `crashfs` | Supports holes, so a power loss can now hit the return of free pages |
| `testbed/shape.go` | Same rate, burst and queue. The fault schedules shape no link. |
| `RestrictedUploadPolicyEndsAndRefusesRelays` | Moved to `scheduler`. A relay now ends at the next maintenance instead of at once. |
| `EachStallAddsOneLANMember...` | Replaced by tests of the new rule, which assigns whole files |

The schedules had no LAN and no file above 200 kB, so they reached few of these changes. `--site-size` and
`--archive-size` add both, and CI runs one such schedule. *Site* below is 10 of 20 peers and a 10 MB archive, *large* is 12 peers
and 40 MB, and *mixed* runs ac65420, 0cd539d or the commit at random for each start and command.

| Commit | Kind | Seeds | Faults | Upgrades during faults | Checked events | Longest recovery |
|---|---|---|---|---|---|---|
| ab37bf8 | Ordinary | 11001 to 11030 | 480 | 6,156 | 220,312 | 23.6 s |
| ab37bf8 | Dense; **11223 failed** and is counted only in the faults | 11201 to 11230 | 480 | 2,816 | 192,898 | 38.1 s |
| ab37bf8 | Site | 11401 to 11418 | 288 | 2,033 | 84,687 | 56.5 s |
| ab37bf8 | Large, dense | 11601 to 11609 | 144 | 278 | 24,255 | 14.2 s |
| 54b8802 | Ordinary | 13001 to 13060 | 960 | 12,309 | 438,635 | 23.3 s |
| 54b8802 | Dense | 13201 to 13260 | 960 | 6,436 | 390,697 | 32.4 s |
| 54b8802 | Site | 13401 to 13432 | 512 | 3,568 | 145,561 | 26.1 s |
| 54b8802 | Large, dense | 13601 to 13618 | 288 | 674 | 51,167 | 24.1 s |
| 54b8802 | Mixed, site | 13801 to 13810 | 160 | 951 | 44,915 | 21.8 s |

Commit 54b8802 has all three fixes, and passes seed 11223. On earlier commits, all 82 schedules with seeds from 10001 passed: 12 mixed, 6 with
the race detector and 2 with 34 MB packages among them. So did 28 on 97c766c, until defect 13 ended that run.
With `-every-write-step` at eca25bb, a peer's switch and download passed all 964 injections, and its first start passed too.

`LANPullsOneCopy...` failed once at a load average of 390. On 2 cores it passed 10 of 10 runs with 1.01 copies. With 8 runs
at once on those cores, it failed 1 of 24, and 6 of 16 in a later series. Longer LAN timers did not help. Logging showed that the
starved LAN needed 14 to 32 s for 8 MiB, and that a second member turned to the remote source after the fetcher had finished.
That is the intended result below `minLocalRate`, so the test and the rule are unchanged.

After that check, one test run failed because a closed database stayed locked: a child that a parallel test was forking
shared the descriptor. `Close` now unlocks explicitly (6ae9e76, with a test). Its author then ran seeds 14001 to 14024 and
dense seeds 14201 to 14212, which passed. Nobody else has reviewed that change. The next run failed to bind a restarted origin's port, probably for the same
reason. The origin tests' fixture now waits for running child processes after it stops a daemon; no limit or assertion changed.

## Remaining weaknesses

This list describes b9e6a2a. [peer-ownership.md](peer-ownership.md) covers the lost generation and the restore from the export.

Observed:

- If a generation's files are lost with its origin, peers try its patches and indexes for about 30 s before they take the next generation.
- One upgrade with a partitioned origin took 44.4 s (dense seed 13219; 6 to 9 s in three repetitions), and one recovery with a site 56.5 s
  (seed 11418). Both passed, so their logs were not kept, and the causes are unknown.
- The median upgrade without the origin took 4.2 s, against 1.8 s in the second check. Index updates now ask the origin first.
- `LANPullsOneCopy...` can fail on a host that is too busy to move 1 MiB/s across the LAN.
- The origin's HTTP server answers any retired path outside `dists/`. A peer answers only package and by-hash paths.

From reading the code:

- A blocked disk read, or a blocked rename of a file in transfer, stops all of a peer's sessions.
- A peer whose disk blocks for 30 s can still send subscriptions, so a neighbor that awaits pieces may ban it.
- A neighbor can claim an urgency of 20 minutes, and is then served first, also at the origin. Others fall back to
  mirrors within 10 s, but to the origin's HTTP interface only after 45 s.
- A withholder that closes its session within 30 s looks like an overloaded uploader, and is not banned.
- A neighbor that claims to be at a site is spared most uploads.
- On a LAN with older releases, the two versions divide a file by different rules, which can cost stalls of 2 s.
- A tracker takes a file's size from the requester, so a wrong one can lower the file's origin access to 2 peers.
- A lease range is issued again if its delegate leaves, but not if it stays and stalls.
- The frozen-swarm check needs a mirror in the roster that answers within its timeout.
- Two unconfirmed edits of one roster get the same sequence, and each node keeps the first that it receives.
- Restoring a lost store from the export needs space for a second copy.
- A relay in a full store evicts retired and partial files, and does so on the event loop.
- After a crash, relayed files are ordinary ones and stay until they are retired.
- Release 0.1.0 ignores `store/relayed`. A file that it reports between a downgrade and the next upgrade can be evicted.
- After `withdraw --expire`, a publish adds the content again without a warning if the archive still has it.
- A 0.1.0 tracker keeps a supplement budget of its own.

Of the fault schedules:

- Relays occur only with a site or a large archive, and then rarely. No link is shaped or delayed.
- No mock peer lies about urgency, upgrade size or its role on a LAN.
- Mirrors cannot tell the peers of a site apart, so a repeated fetch by one of them goes unnoticed.
- Their client imitates apt. Real apt runs only in `e2e/` and the gateway's tests.
- One tracker at most loses its disk, and never the only one.
- After damage to a peer's store, only a later HTTP response counts as a report for P3.
- A ban by one honest peer satisfies the ban check.
- CI injects disk faults at three write steps per scenario, and runs only the fuzz tests' seed inputs.
