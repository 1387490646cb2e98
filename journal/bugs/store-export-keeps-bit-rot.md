# A peer kept corrupt data that nobody read

- **Found by:** the model tester `store`.
- **Symptom:** A flipped bit survived a restart, `get` and a new export.
- **Cause:** Peers had no scrub, and `get` trusted the record.
- **Fix:** `get` hashes a stored file. Peers verify the store and the export daily, and an exporting peer also 30 s after each start. **Cost:** those reads.
- **Test:** `e2e/scenarios/export/bit-rot-is-repaired.py`
