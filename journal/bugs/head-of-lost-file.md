# `HEAD` got 200 for a file that no source has

- **Found by:** the model tester `history`.
- **Symptom:** `GET` got 404 at the same time.
- **Cause:** `HEAD` was answered from the catalog.
- **Fix:** It waits for the first piece.
- **Cost:** That wait, for a file that is not stored.
- **Test:** `head-of-sourceless-file-is-refused.py`
