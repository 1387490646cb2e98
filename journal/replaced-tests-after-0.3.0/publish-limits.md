# Tests that changed with the work on publishes and restores

| Test | Change | Why it is as strict |
|---|---|---|
| `parent-suite-does-not-replace-nested-suite.py` | The set-up signs the release once, with its final names. | It used to sign a release with other names first, which `serve` rightly took for a correction if it looked in between. Trigger and expectation are the same. |
| `replication_test.go` | One more argument of `sendFiles` | No expectation changed. |
