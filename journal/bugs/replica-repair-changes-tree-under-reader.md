# A repair made the next switch rewrite the tree of a reader

- **Found by:** the model tester `replica`.
- **Symptom:** A reader saw two generations after one repair and one switch.
- **Cause:** Each refresh exchanged the trees, so the switch retained the one without the reader.
- **Fix:** A refresh exchanges the trees back once both are updated. A reader that entered between the two exchanges is [detached](store-export-mixes-generations-in-slow-copy.md).
- **Test:** `e2e/scenarios/replica-repair-changes-tree-under-reader.py`
