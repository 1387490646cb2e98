# An undeletable corrupt file is listed as complete

- **Found by:** the model tester `unlink`.
- **Showed as:** `verify` exits 1 for a corrupt file whose deletion gives EIO, and `list` still reports it complete (B2).
- **Cause:** The store's lookups read the record and the file, which both remain, and ignore `undeletedHashes`.
- **Fix:** A lookup by hash or by key reports such content as incomplete. The deletion, or a commit that replaces the file, ends that.
- **Cost:** The set is in memory, because a disk that refuses a deletion rarely accepts a write. After a restart the file is undetected bit rot again, until the next read, `verify` or scrub.
- **Test:** `e2e/scenarios/store/undeletable-corrupt-file-is-not-listed-complete.py`, `TestUndeletableCorruptFileIsIncompleteUntilACommitReplacesIt`.
