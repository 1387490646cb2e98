# An origin on an empty disk lacks retired files that nobody has

- **Found by:** the model tester `operator`.
- **Symptom:** After a restore from the three-file backup, a held peer got 404 for a retired package.
- **Cause:** The bytes were only on the lost disk. The backup, the archive, the mirror and the peer do not have them.
- **Fix:** None is possible: no copy exists. The publishing guide of 0.2.0 promises that contents return from the archive, mirrors and peers, and that `lost_files` lists the rest. That holds.
- **Test:** `e2e/scenarios/recovery/restore-recovers-retired-files.py` passes. `operator-ja8-restore-loses-retired-files.py` is expected to fail.
