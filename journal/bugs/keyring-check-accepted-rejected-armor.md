# `--keyring` accepted armor that apt rejects

- **Found by:** the model tester `boundary`.
- **Symptom:** `publish` exited 0, and both apts 100.
- **Cause:** `SplitClearsigned` was more lenient than apt.
- **Fix:** It follows apt's `SplitClearSignedFile`.
- **Cost:** None measured.
- **Test:** `e2e/scenarios/publish/keyring-check-refuses-armor-that-apt-rejects.py`
