# A publish acknowledged a corrupt copy that it could not delete

- **Found by:** the model tester `mount`.
- **Symptom:** With a read-only store, or EIO from `unlink`, `publish` detected the corruption and exited 0.
- **Cause:** The deletion error was dropped with `ErrCorrupt`, and the remaining record and file made the content complete again.
- **Fix:** The store remembers the hash. Each later verification or load repeats the deletion, and fails with its error. After a restart, the next read detects the corruption again.
- **Cost:** Each such attempt hashes the file.
- **Test:** `e2e/scenarios/publish/undeletable-corrupt-copy-is-detected.py`, also with `--symlink`, and `TestUndeletableCorruptFileIsRefusedUntilItsDeletion`.
