# A replica with `--deltas always` rebuilt nothing

- **Found by:** the model tester `delta`.
- **Symptom:** It downloaded every package whole.
- **Cause:** It searched the current generation for deltas while it fetched the staged one.
- **Fix:** A replica searches the newest generation.
- **Test:** `e2e/scenarios/delta/exporting-peer-rebuilds-with-always.py`
