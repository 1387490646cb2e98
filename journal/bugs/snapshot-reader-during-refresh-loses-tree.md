# A reader that entered during a refresh lost its tree after one switch

- **Found by:** the model tester `snapshot`.
- **Symptom:** Its next read failed with `ENOENT`.
- **Cause:** A refresh exchanged the trees twice, so the spare had readers too.
- **Fix:** A refresh exchanges nothing. It renames the paths that differ from the durable spare tree into the exported one, so each generation has one tree.
- **Test:** `e2e/scenarios/export/reader-keeps-tree-during-refresh.py`, `TestRefreshRepairsTheExportedTreeInPlace`
