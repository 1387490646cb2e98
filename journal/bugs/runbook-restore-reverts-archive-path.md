# A restored origin reverted the archive's path

- **Found by:** the model tester `runbook`.
- **Symptom:** The archive moved after the backup. The restored origin's `withdraw` exited 0 without a warning, and a peer that reached only mirrors served the file.
- **Cause:** The restored publish log's path took precedence over the roster's, and replaced it at the next roster change. A missing directory was no error.
- **Fix:** Only a publish replaces the roster's path. A roster change goes to each of the two directories that exists, and warns if neither does. Comparing generations alone is not enough, because the publish of an unchanged copy adds none (`--unchanged-copy`).
- **Test:** `e2e/scenarios/recovery/restore-keeps-archive-path.py`
