# A restore after a precautionary rotation ended every retained path

- **Found by:** a model tester of the core.
- **Symptom:** The origin was restored from the documented backup between `rotate-key --stolen` and the next publish. That publish ended all retired paths, and accepted new bytes for a live package.
- **Cause:** Only `trusted-epochs.json`, which no backup has, told that rotation from a recovery from a theft.
- **Fix:** The released roster keeps its existing flag for a trusted previous key if the head that it inherits from an earlier epoch is trusted. The origin reads that flag if the file lacks the epoch.
- **Cost:** No new field. Another rotation between the restore and the origin's start still loses the record.
- **Test:** `e2e/scenarios/recovery/restore-after-precautionary-rotation-keeps-retired-files.py`
