# A withdrawal on a restored origin omitted the deltas

- **Found by:** the model tester `core`.
- **Symptom:** A replica refused the package and kept its delta.
- **Cause:** The command listed the deltas once, from a catalog that was not yet recovered.
- **Fix:** After each change of the state, a synchronized origin withdraws the remaining deltas of every withdrawn hash.
- **Test:** `e2e/scenarios/recovery/restored-origin-withdraws-deltas.py`.
