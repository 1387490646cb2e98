# Tests changed with the checks of copies

| Test | Change | Reason |
|---|---|---|
| `TestMergedCopyRestoresTheHistoryAndCountsNoReportTwice` | It passes the time to `MergeCopy`. The expectations are the same. | The merge ignores future hours. |
| `TestRestoreFromReplicasUpdatesTheLostFiles` | It is now `TestRestoreFromReplicasFetchesOnlyWhatAReplicaHas`, and calls the search, the restore and the refresh separately. The expectation is the same. | `RestoreFromReplicas` now takes the files that a replica has. |
| The fixtures in `internal/replication/fixture_test.go` and `internal/origin/replicarecords_test.go` | They have the new methods of `Source`, and a state holder. | No assertion changed. |
| `TestCopiedPublishesAreListedButAreNotTheOriginsOwn` | The copy also has a generation above the head. That one, and the one below the origin's own last publish, must not be listed. | It required an origin with its own history to accept earlier publishes from a replica, which the security reference allows only for a new origin. |
| The fixture in `internal/origin/archiveaccess/monitor_test.go` | It has its own mount table. | The limit for one directory now depends on that table, which other programs change. |
| `replica-counts-over-slow-uplink.py`, `publish-fails-promptly-after-long-tracker-pause.py` | They got the markers `slow` and `needs-idle-host`. | The first takes over 50 s, and the second checks a time limit. |
