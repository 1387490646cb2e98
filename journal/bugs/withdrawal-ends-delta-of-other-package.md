# A withdrawal ended another package's delta

- **Found by:** the model tester `core`.
- **Symptom:** Two packages had the same changelog. After the withdrawal of one, every machine downloaded the other whole, and the advised undo was reverted.
- **Cause:** Their `-docs` segments were one blob.
- **Fix:** A withdrawal omits a segment that the delta of a package that stays has, in the catalog or among the builder's results.
- **Cost:** A withdrawal reads the header of each unnumbered result.
- **Test:** `delta/withdrawal-keeps-deltas-of-other-packages.py`.
