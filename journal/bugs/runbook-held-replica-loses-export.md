# A held replica could not link its deleted export again

- **Found by:** the model tester `runbook`.
- **Symptom:** After a later publish and the loss of the tree, the export stayed empty with `the signed head of generation 1 is no longer known`.
- **Cause:** The peer read the signed head of a superseded generation only from the exported tree.
- **Fix:** Each export also saves its signed state as `export-state` in the state directory, which costs one synced write for each changed state. A peer that has never exported its held generation still starts with the next one. `verify` does not examine an export that has not started; `status` and `doctor` report it.
- **Test:** `e2e/scenarios/export/held-peer-keeps-export.py`
