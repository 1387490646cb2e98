# An undeletable corrupt file is listed as complete

- **Found by:** the model tester `unlink`.
- **Showed as:** `verify` exits 1 for a corrupt file whose deletion gives EIO, and `list` still reports it complete (B2).
- **Cause:** The store's lookups read the record and the file, which both remain, and ignore `undeletedHashes`.
- **Fix:** None was tried.
- **Test:** `e2e/scenarios/unlink-corrupt-file-is-listed-complete.py` is expected to fail.
