# After a failed sync, a repeated publish kept objects that were never written

- **Found by:** the model tester `fsync`, as a regression of [the archive's sync](powercut-archive-loses-metadata.md).
- **Symptom:** Once the page cache had dropped them, objects in the archive's `.pkgswarm/` were unreadable, and a peer that reached only mirrors got no generation.
- **Cause:** A failed `fsync` marks the pages clean. The repetition found the objects intact in the cache, and its sync wrote nothing.
- **Fix:** A failed sync deletes the files that it covered, so any later process writes them again.
- **Test:** `e2e/scenarios/store/failed-fsync-discards-unwritten-object.py`, also with `--restart`.
