# `verify` never read the export

- **Found by:** the model testers `store`, `operator` and `review`.
- **Symptom:** It reported nothing for a replaced or deleted package, or a corrupt piece hash list.
- **Cause:** It verified only the store's inodes.
- **Fix:** `verify` checks each live path and each object of the export, and returns after their repair.
- **Test:** `e2e/scenarios/export/verify-includes-export.py`, `e2e/scenarios/export/verify-checks-export.py`, `e2e/scenarios/export/verify-repairs-corrupt-hash-list.py`
