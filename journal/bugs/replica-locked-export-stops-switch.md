# A reader could stop a replica with `flock`

- **Found by:** the model tester `replica`.
- **Symptom:** The switch failed with "another running peer exports to it".
- **Cause:** The peer locked the tree's root, which every reader can open.
- **Fix:** The lock is a file with mode 0600 beside the export directory.
- **Test:** `e2e/scenarios/export/locked-export-does-not-stop-switch.py`
