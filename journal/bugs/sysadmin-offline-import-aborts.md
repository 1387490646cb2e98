# An offline `import` failed on a README

- **Found by:** the model tester `sysadmin`.
- **Symptom:** The import exited 1 and skipped packages.
- **Cause:** The fix for renamed files loaded every section for unknown content, and a failed load ended the import.
- **Fix:** That search runs once, and only logs a failure.
- **Test:** `e2e/scenarios/cli/offline-import-completes.py`
