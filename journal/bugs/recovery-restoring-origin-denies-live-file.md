# A restored origin answered 404 for a live file of its archive

- **Found by:** the model tester `recovery`.
- **Symptom:** The origin and its peers answered 404 until the restore reached the file: 9 to 22 s with 10,000 files, and 32 s while a mirror stalled on another file.
- **Cause:** `reportMissing` took the list of missing files, which precedes every attempt, as proof of absence. The restore loop also read the archive for a newly recovered index only after its slowest source.
- **Fix:** The answer is 503 until one restore has asked every source for that file. If the restore loop is busy when an index is recovered, a second loop copies its files from the archive.
- **Cost:** A file that no source has gets 503 instead of 404 until a tracker has answered, because peers may have it.
- **Test:** `e2e/scenarios/recovery/restoring-origin-does-not-deny-live-file.py` (also `--key-backup`)
