# The export published files that were not on the disk

- **Found by:** the model tester `store`.
- **Symptom:** After a write error and a power loss, exported piece hash lists had wrong bytes.
- **Cause:** The retry synced the same clean pages, and lists were compared by size.
- **Fix:** After each sync the export reads its own files back from the disk, and rewrites wrong ones.
- **Test:** `e2e/scenarios/export/failed-fsync-prevents-switch.py`
