# A former replica kept the whole archive

- **Found by:** the model testers `store` and `operator`.
- **Symptom:** The state directory exceeded the size limit, and kept withdrawn files.
- **Cause:** Nothing deleted `export-spare`.
- **Fix:** A peer without an export deletes it at its start.
- **Test:** `e2e/scenarios/store-spare-tree-outlives-export.py`, `e2e/scenarios/operator-former-replica-keeps-archive.py`
