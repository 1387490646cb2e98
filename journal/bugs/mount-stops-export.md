# A mount in the export stopped every later switch

- **Found by:** the model tester `operator`.
- **Symptom:** Each switch failed with `EBUSY`.
- **Cause:** A mount point cannot be renamed, and `moveEntries` tolerated only `EPERM` and `EEXIST`.
- **Fix:** Scans skip mounts. A renewal leaves the mount in the old directory, which is preserved.
- **Cost:** One more scan of the staging tree, once.
- **Test:** `mount-in-export-does-not-stop-export.py`
