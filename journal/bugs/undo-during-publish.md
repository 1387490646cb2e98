# A running publish canceled an undo

- **Found by:** the model testers `publish` and `delta`.
- **Symptom:** The undo gave no warning, and the next generation omitted the file.
- **Cause:** The publish read the withdrawals once.
- **Fix:** If an omitted file is no longer withdrawn after the commit, the publish commits a second generation before it returns.
- **Test:** `e2e/scenarios/publish/undo-during-publish-is-included.py`, `e2e/scenarios/delta/undo-during-publish-is-applied.py`.
