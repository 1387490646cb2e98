# The first export deleted an operator's files

- **Found by:** the model tester `store`.
- **Symptom:** A directory that rsync had filled from another export was accepted, and every other file in it was deleted.
- **Cause:** Ownership rested on `.pkgswarm/export`, which every copy has.
- **Fix:** `.pkgswarm/export-identity` records the inode and birth time of the tree's root. A tree without a valid one is accepted only if it shares inodes with the state directory, or has no path that the spare tree (or, for a tree of 0.2, its own index) lacks.
- **Test:** `e2e/scenarios/export/rsync-mirror-is-preserved.py`, `e2e/scenarios/export/export-of-old-release-is-continued.py`
