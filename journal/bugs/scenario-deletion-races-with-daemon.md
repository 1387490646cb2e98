# A scenario's deletion of a running replica's store failed

- **Found by:** a run of `.ci/run` on a loaded host.
- **Symptom:** The set-up of `store-lost-store-downloaded-again.py` ended with "Directory not empty".
- **Cause:** The script deletes the store while the replica runs, and the replica created a file in it meanwhile.
- **Fix:** `remove_tree` repeats the deletion until the directory is gone. Eight other scripts that delete a running daemon's export or archive use it too. No assertion changed.
- **Test:** Those scripts.
