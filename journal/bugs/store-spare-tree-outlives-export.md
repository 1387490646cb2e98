# A former replica kept the whole archive

- **Found by:** the model testers `store` and `operator`.
- **Symptom:** The state directory exceeded the size limit, and kept withdrawn files.
- **Cause:** Nothing deleted `export-spare`.
- **Fix:** A peer without an export deletes it at its start.
- **Race in that fix:** `clean` could return while the background deletion still held the space. The first script failed 2 of 300 runs under load, with `export-spare` half deleted. `clean` now finishes the deletion.
- **Test:** `e2e/scenarios/export/spare-tree-ends-with-export.py`, `e2e/scenarios/export/ended-export-releases-archive.py`
