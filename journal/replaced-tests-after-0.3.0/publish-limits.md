# Tests that changed with the work on publishes and restores

| Test | Change | Why it is as strict |
|---|---|---|
| `parent-suite-does-not-replace-nested-suite.py` | The set-up signs the release once, with its final names. | It used to sign a release with other names first, which `serve` rightly took for a correction if it looked in between. Trigger and expectation are the same. |
| `replication_test.go` | One more argument of `sendFiles` | No expectation changed. |
| `chroot-without-proc-is-checked.py --sticky-root` | **Looser:** an expected failure. The withdrawn package must still be refused. | Accepting a sticky root [was a local root hole](../bugs/chroot-hook-runs-file-of-sticky-ancestor.md). The case is in no release. |
