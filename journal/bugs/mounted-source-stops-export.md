# A mount with a newly listed path stopped the export

- **Found by:** the model tester `break-store`.
- **Symptom:** The switch failed with `EXDEV`.
- **Cause:** The peer tried to link the mounted file into its store.
- **Fix:** Such a source is skipped.
- **Cost:** None.
- **Test:** `mounted-index-directory-does-not-stop-export.py`
