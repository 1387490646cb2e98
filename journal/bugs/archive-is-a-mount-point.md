# An archive at the root of a file system was refused

- **Found by:** the model that read public bug reports.
- **Symptom:** The scan failed on `lost+found`.
- **Cause:** Only root can read that directory.
- **Fix:** The scan omits it.
- **Test:** `e2e/scenarios/publish/archive-may-be-mount-point.py`.
