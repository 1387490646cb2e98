# Three figures of the reports were wrong

- **Found by:** the model tester `user`.
- **Symptom:** `report --package` called a withdrawn version live, a replica had "Uploaded: 0 B", and "Mirror bytes saved" omitted deltas.
- **Cause:** Each lacked one input.
- **Fix:** They have it.
- **Cost:** None.
- **Test:** `package-shows-withdrawal.py`, `replica-counts-its-uploads.py`
