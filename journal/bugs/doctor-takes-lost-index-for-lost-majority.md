# `doctor` took a lost index for a lost majority

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a joint restore it said that no majority answers and that a publish fails, although the publish succeeded.
- **Cause:** Every failed synchronization counted as a missing majority.
- **Fix:** The origin records a lost index, and `doctor` names it in a warning.
- **Cost:** None.
- **Test:** `e2e/scenarios/recovery/doctor-names-lost-index.py`
