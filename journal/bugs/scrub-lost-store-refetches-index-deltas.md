# A replica that lost its store deleted index deltas and patches from its export

- **Found by:** the model tester `scrub`.
- **Symptom:** It downloaded them again, or lost them during an outage.
- **Cause:** The first refresh relinked only the head's objects and the catalog's files before it updated the tree.
- **Fix:** `RestoreStore` also links the patches, and the deltas that the histories list.
- **Cost:** Each refresh reads the histories once more per call.
- **Test:** `e2e/scenarios/export/lost-store-does-not-refetch-index-deltas.py`, also with `--outage`.
