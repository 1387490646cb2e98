# `verify` did not count a file that was deleted from an incomplete export

- **Found by:** the model tester `dates`.
- **Symptom:** While a replica downloaded another package, `verify` repaired the path and reported no corrupt file.
- **Cause:** Every missing path of an incomplete export counted as not yet added.
- **Fix:** A missing path counts if the spare tree shows that the last update exported it.
- **Test:** `e2e/scenarios/export/verify-reports-deleted-file.py`.
