# A restart forgot a corrupt file's refetch

- **Found by:** the model tester `history`.
- **Symptom:** The live file stayed missing, and `verify` exited 0.
- **Cause:** The list was only in memory.
- **Fix:** `peer.json` has it.
- **Cost:** At most one write a second during repairs.
- **Test:** `failed-refetch-survives-restart.py`
