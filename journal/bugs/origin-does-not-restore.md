# The origin neither restored nor listed missing files

- **Found by:** the model testers `operator`, `review` and `aging`.
- **Symptom:** It answered 404 with `lost_file_count` 0 without a tracker majority, after a truncation, and after a failed undo.
- **Cause:** None of these events requested a restore.
- **Fix:** A restore runs at each start, when a request discovers a loss, and whenever a withdrawal ends.
- **Test:** `e2e/scenarios/recovery/origin-reports-lost-store.py`, `e2e/scenarios/publish/origin-detects-truncated-copy.py`, `e2e/scenarios/withdrawal/repeated-undo-restores-file.py`.
