# Tests that changed with the export's and the store's fixes

| Test | Change | Reason |
|---|---|---|
| `TestEveryUnknownContentIsPreservedUntilItIsWithdrawn` | It also expects the copy of stored content to be preserved. | An export no longer owns such a copy. |
| `TestMovedExportWithoutAStagingTreeOpensOnlyWithoutForeignFiles` | Its set-up deletes the staging tree with `os.RemoveAll`. | `RemoveStagingTrees` is gone. |
| `TestFailureBeforeTheBodyGivesEmpty503AndKeepsTheConnection` | It pipelines its 150 requests. | It required the short timeout for requests that arrive after a stall, which `request-after-stall-has-full-timeout.py` forbids. |
| `flipBit` in the store's tests | It changes one byte in place. | Its truncation raced with the store's writes. |

The model tester `break-store` found each as strict as before. The set-ups of three new scripts changed later, because a source must now be signed or named:
`joined-peer-inherits-sharing.py` and `purge-keeps-operator-files.py` publish after the source is added, and `leave-succeeds-on-mounted-disk.py` passes `--archive-url`.
