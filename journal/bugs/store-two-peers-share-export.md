# Two peers could export to one directory

- **Found by:** the model tester `store`.
- **Symptom:** Each took the other's trees as its spare.
- **Cause:** The export had no lock.
- **Fix:** A peer holds `flock` on the exported tree.
- **Test:** `e2e/scenarios/export/two-peers-cannot-share-export.py`
