# An unknown earlier limit counted as a higher one

- **Found by:** the model tester `operator`.
- **Symptom:** A rollback and a second upgrade deleted live packages under an unchanged limit.
- **Cause:** Version 0.1 drops the saved limit, and zero meant no limit.
- **Fix:** No limit is saved as the largest integer. An unknown limit counts as higher only if the packages alone exceed the new one.
- **Cost:** None.
- **Test:** `e2e/scenarios/store/second-upgrade-keeps-live-files.py`.
