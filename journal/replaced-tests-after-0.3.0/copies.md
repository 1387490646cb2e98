# Tests changed with the checks of copies

| Test | Change | Reason |
|---|---|---|
| `TestRestoreFromReplicasUpdatesTheLostFiles` | It calls the search, the restore and the refresh separately. The expectation is the same. | `RestoreFromReplicas` now takes the files that a replica has. |
| The fixtures in `internal/replication/fixture_test.go` and `internal/origin/replicarecords_test.go` | They have the new methods of `Source`, and a state holder. | No assertion changed. |
