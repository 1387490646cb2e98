# A long rebuild counted as a lost network

- **Found by:** the model tester `delta`.
- **Symptom:** Without servers, an upgrade failed with deltas and succeeded without them.
- **Cause:** The check for sources counted only received bytes.
- **Fix:** The progress of the rebuild counts too.
- **Cost:** None.
- **Test:** `e2e/scenarios/delta/rebuild-does-not-count-as-cut-off.py`.
