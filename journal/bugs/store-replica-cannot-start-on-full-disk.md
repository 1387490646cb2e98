# An exporting replica could not start on a full disk

- **Found by:** the model tester `store`.
- **Symptom:** It exited 1, and so could not free space.
- **Cause:** The probe for `RENAME_EXCHANGE` creates directories, and any error was fatal.
- **Fix:** A full disk skips the probe.
- **Test:** `e2e/scenarios/export/exporting-peer-starts-on-full-disk.py`
