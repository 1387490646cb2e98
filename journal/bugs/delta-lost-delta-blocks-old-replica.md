# A lost delta stopped replicas of release 0.1

- **Found by:** the model tester `delta`.
- **Symptom:** After a restore without mirrors, a live delta had no copy and no base. A replica of 0.1 waited for it, and publishing the unchanged archive did not help.
- **Cause:** Only a changed archive retired a lost delta.
- **Fix:** Once a restore has tried every source, the loop for late deltas commits a generation without that delta.
- **Test:** `e2e/scenarios/delta/lost-delta-does-not-block-old-export.py`
