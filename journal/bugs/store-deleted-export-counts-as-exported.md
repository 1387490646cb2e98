# A deleted export counted as exported

- **Found by:** the model tester `store`.
- **Symptom:** `exported_generation` stayed nonzero, and the next switch failed.
- **Cause:** Nothing looked at the directory between two exports.
- **Fix:** `status` and a timer of 5 s check it, and an export creates it again.
- **Test:** `e2e/scenarios/export/deleted-export-is-not-counted-as-exported.py`
