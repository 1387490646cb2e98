# A repair made the next switch rewrite the tree of a reader

- **Found by:** the model tester `replica`.
- **Symptom:** A reader saw two generations after one repair and one switch.
- **Cause:** Each refresh exchanged the trees, so the switch retained the one without the reader.
- **Fix:** A refresh [changes the exported tree in place](snapshot-reader-during-refresh-loses-tree.md). Exchanging the trees back was tried first, and failed for a reader that entered meanwhile.
- **Test:** `e2e/scenarios/export/repair-keeps-tree-stable-for-reader.py`
