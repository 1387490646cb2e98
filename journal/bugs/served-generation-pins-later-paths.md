# The served generation pinned later paths

- **Found by:** the model tester `aging`.
- **Symptom:** The catalog grew without bound.
- **Cause:** The content's first generation was taken for the row's.
- **Fix:** Each recorded generation has an upper bound of its row IDs.
- **Test:** `e2e/scenarios/store/served-generation-pins-no-later-paths.py`.
