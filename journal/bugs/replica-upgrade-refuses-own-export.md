# An export of 0.2 was refused after the loss of the state directory

- **Found by:** the model tester `replica`.
- **Symptom:** The upgraded peer exited, naming a retired package.
- **Cause:** A peer retains packages for longer than the index lists them, so they looked foreign.
- **Fix:** Unknown package paths are accepted in a tree that was [written in place](replica-accumulated-copy-is-deleted.md), and are preserved beside it. Nothing distinguishes that tree from a copy without times and with further packages, which is therefore accepted too, without a loss.
- **Test:** `e2e/scenarios/export/upgrade-accepts-own-export.py`
