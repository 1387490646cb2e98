# A restored origin read only the empty previous archive directory

- **Found by:** the model tester `outage`.
- **Symptom:** After a move of the archive, a restore and `withdraw --undo`, the origin answered 404 for a file that the archive had.
- **Cause:** It read only the first of the two known directories, which at equal generations is the backup's.
- **Fix:** Contents are read from both. The state is read from the first that has one.
- **Test:** `e2e/scenarios/recovery/restored-origin-ignores-empty-archive.py`.
