# A restored origin did not read the archive

- **Found by:** the model tester `runbook`.
- **Symptom:** After a restore from the three-file backup, `withdraw --undo` exited 0, but the origin answered 404 and exports stayed incomplete until the next publish.
- **Cause:** `openArchive` knew only the publish log's path, although the roster had one.
- **Fix:** Reads and writes both take their directories from `listArchiveDirectories`.
- **Test:** `e2e/scenarios/recovery/restored-origin-reads-archive.py`
