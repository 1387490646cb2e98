# Many paths with one content stopped a replica

- **Found by:** the model tester `aging`.
- **Symptom:** The export failed with `too many links`.
- **Cause:** Every path was a link to one inode.
- **Fix:** At the limit the export makes a copy, and links further paths to that.
- **Test:** `e2e/scenarios/export/export-survives-hard-link-limit.py`
