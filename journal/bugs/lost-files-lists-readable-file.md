# `lost_files` listed a file that was readable again

- **Found by:** a model developer, by reading.
- **Symptom:** After a transient read error the origin served the file again, but listed it as lost until the next restore.
- **Cause:** The return of a quarantined file did not update the list.
- **Fix:** It starts a restore, as the end of a rebuild of `store.db` does.
- **Test:** `e2e/scenarios/recovery/lost-files-omit-readable-file.py`, which failed 1 of 3 runs without the fix, because two retry timers race
