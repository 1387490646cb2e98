# A replica downloaded what its export had

- **Found by:** the model tester `store`.
- **Symptom:** After `store/` was deleted under a running replica, it fetched the whole archive.
- **Cause:** It relinked only while it knew that it was incomplete.
- **Fix:** Every pass relinks missing files from the export first.
- **Test:** `e2e/scenarios/export/lost-store-is-not-downloaded-again.py`
