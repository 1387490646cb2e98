# Restored tests of apt and the gateway

These tests were loosened between 0.1 and 0.2. The list is model-labelled, and the model tester `fallback` has checked it.

| Test | Outcome |
|---|---|
| Every test with real apt: a peer timeout of 600 s, and 240 s for apt's own method | Restored to the defaults. They run in a stage of their own. |
| `DownloadResumesAfterInterruptionWithoutBans`, `TwelveReplicasShareOneCopyFromTheOrigin`, `LANPullsOneCopy…` | The stage with `-idle-host` enforces 10 s, 1.5 copies and 1.2 copies. |
| `AptUpgradesOverThreeGenerations…`: servers stopped for the second machine | Restored with `-idle-host`: the servers run ([reason](bugs/peer-share-test-fails-under-load.md)). The mirrors stay busy, because bytes from idle mirrors are intended. |
| `HangingMirrorDelaysNoGenerationSwitch` | The limit of 10 s is restored beside the newer assertion. |
| `PrefetchStoresExactlyTheUpgradesOfInstalledPackages` | The download runs without origin and trackers again. The update needs a tracker, because 503 for an unconfirmed `InRelease` is intended. |
| `RestartedPeerWithoutSources…`, `PeerLearnsTheHeadFromARememberedPeerAlone` | Unchanged, for the same reason. |
| `publishTree` repeats the removal of the archive | Unchanged. It is set-up, and races with the origin's repair of `.pkgswarm/`, which 0.1 did not do at its start. |
| `FuzzEditorsPreserveUneditedSources`, `DisableKeepsLaterEdits` | Replaced by `FuzzDisablePreservesUneditedSources` and the case `edited.list`. The fuzz test reaches no edit, because the editors of 0.1 are gone. |
| `BodyStreamsAndItsLastByteWaitsForDurability`: a range without the last byte | Unchanged. Promise A11 sends such a range once it is verified; `store-ranges-before-power-loss.py` covers it. |
| `DisconnectCancelsEveryPipelinedRequest`: only apt | Unchanged. TCP shows a close and a half-close alike, and promise A11 answers a half-closed client. |
| `.ci/build-released` exited 0 in a shallow clone | The scenarios that need a release fail there. |
