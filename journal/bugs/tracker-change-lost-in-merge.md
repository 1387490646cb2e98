# A merge lost an added tracker

- **Found by:** the project's own review; the model tester `publish` reproduced it.
- **Symptom:** A tracker that was added without a majority vanished after a restore and another change.
- **Cause:** The higher sequence decided the whole list of trackers.
- **Fix:** Each non-voting tracker is a setting, and the voters together are one. A change of the voters always starts a term.
- **Test:** `e2e/scenarios/recovery/merge-keeps-tracker-change.py`, `TestAddedTrackerRestoresNoReplacedVoter`.
