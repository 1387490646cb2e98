# An older hard-link snapshot of an export was accepted

- **Found by:** the model tester `replica`.
- **Symptom:** The first export deleted an operator's file in a `cp -al` copy of an export of 0.2.
- **Cause:** One file that only the store and the tree shared proved ownership, and a publish leaves such a file in every snapshot.
- **Fix:** A tree of 0.2 must have a marker that was written after its root was created, which no such copy has.
- **Test:** `e2e/scenarios/export/linked-snapshot-is-preserved.py`
