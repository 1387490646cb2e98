# An emptied export counted as complete

- **Found by:** the model tester `replica`.
- **Symptom:** After `rm -rf EXPORT/*`, `exported_generation` stayed nonzero.
- **Cause:** The periodic check read only the marker, which is in a hidden directory.
- **Fix:** It also checks the entries of the root. Deletions below those wait for `verify` or the daily check.
- **Test:** `e2e/scenarios/export/emptied-export-is-incomplete.py`
