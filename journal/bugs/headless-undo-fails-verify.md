# `verify` of a full peer failed after an undone withdrawal

- **Found by:** the model tester `headless`.
- **Symptom:** `cannot fetch a corrupt file that was deleted earlier`, without any corruption.
- **Cause:** The removal of withdrawn content queued a repair, which starts after 1 s. After an earlier undo the repair ran, and failed in a full store.
- **Fix:** The removal of withdrawn content queues no repair.
- **Cost:** A peer that is no replica fetches such a file on request, as it does after a later undo.
- **Test:** `e2e/scenarios/store/verify-passes-after-undo.py`.
