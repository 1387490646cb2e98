# An older Date was accepted after a suite with only InRelease

- **Found by:** the model tester `publish`.
- **Symptom:** apt silently kept its lists.
- **Cause:** The check did not look from `Release` to `InRelease`.
- **Fix:** It uses whichever is live.
- **Test:** `e2e/scenarios/publish/older-date-is-refused-after-inrelease-only.py`.
