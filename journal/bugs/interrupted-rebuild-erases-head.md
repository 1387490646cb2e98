# A crash after a rebuild with `--stolen` erased the trackers' head

- **Found by:** the model tester `operator`.
- **Symptom:** New peers got 503, and the next rebuilt origin never started.
- **Cause:** The first state of a new epoch had no head, and trackers without one confirmed nothing.
- **Fix:** That state has the newest head that a voter has accepted, and the wait counts voters instead of confirmations.
- **Test:** `e2e/scenarios/recovery/interrupted-rebuild-keeps-head.py`.
