# A failed deletion kept withdrawn content

- **Found by:** the model tester `core`.
- **Symptom:** The file was refused, but stayed on the disk.
- **Cause:** Nothing repeated `Store.Withdraw`, and its first error ended the deletion of the other files.
- **Fix:** The store deletes the other files, and retries the rest with backoff.
- **Test:** `e2e/scenarios/withdrawal/failed-deletion-of-withdrawn-file-is-retried.py`
