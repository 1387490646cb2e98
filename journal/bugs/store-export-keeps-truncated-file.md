# A truncated file stayed in the export

- **Found by:** the model tester `store`.
- **Symptom:** A request replaced the stored file, while the export kept the truncated one.
- **Cause:** `Acquire` deleted the blob without the removal callbacks.
- **Fix:** Every deletion of a complete blob runs them.
- **Cost:** None.
- **Test:** `e2e/scenarios/export/truncated-file-is-repaired.py`, `review-truncated-file-stays-in-export.py`.
