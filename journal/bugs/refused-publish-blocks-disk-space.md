# A refused publish's imports filled the disk

- **Found by:** the model tester `publish`.
- **Symptom:** Every later publish failed for lack of space.
- **Cause:** Only a successful publish started a collection.
- **Fix:** A failed one does too. A retry therefore imports its new files again.
- **Test:** `e2e/scenarios/publish/refused-publish-frees-disk-space.py`.
