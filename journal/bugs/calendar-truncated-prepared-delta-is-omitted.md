# A prepared delta that was truncated to 0 bytes was not built again

- **Found by:** the model tester `calendar`.
- **Symptom:** The publish had no delta, so clients downloaded the whole package.
- **Cause:** An empty result marks a delta that saves too little, and was accepted before its checksum was read.
- **Fix:** An empty result with a checksum file is corrupt, and is built again.
- **Test:** `e2e/scenarios/delta/truncated-prepared-delta-is-rebuilt.py`.
