# A request on a failed disk never ended

- **Found by:** the model tester `ledger`.
- **Symptom:** The peer logged 10 MB/s, and ignored SIGTERM.
- **Cause:** If the move into quarantine failed, the store reported the blob as deleted but kept it complete, so the reader retried without end.
- **Fix:** The store then returns the read error, and the reader's loops end with their context.
- **Test:** `e2e/scenarios/store/failed-disk-ends-request.py`
