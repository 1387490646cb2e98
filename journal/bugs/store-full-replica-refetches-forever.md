# A replica above its size limit refetched index deltas without end

- **Found by:** the model tester `store`.
- **Symptom:** An idle replica kept downloading.
- **Cause:** It required the deltas of the head's histories, which were not protected, so each evicted another.
- **Fix:** The index objects that a replica requires are protected.
- **Test:** `e2e/scenarios/export/full-store-does-not-refetch-forever.py`
