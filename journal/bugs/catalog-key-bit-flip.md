# A damaged catalog key deleted a live file

- **Found by:** the model tester `store`.
- **Symptom:** A live path got 404, and the collection deleted a live file.
- **Cause:** Searches verified no checksum, so a damaged key looked absent.
- **Fix:** Each search verifies the keys on both sides of its range, at the cost of a few checksums.
- **Test:** `e2e/scenarios/store/catalog-survives-key-bit-flip.py`.
