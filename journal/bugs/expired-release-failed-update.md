# An expired release turned a warning into an error

- **Found by:** the model tester `assumptions`.
- **Symptom:** While the mirror was down, `apt update` exited 100 instead of 0.
- **Cause:** After a failure of the mirror, any release of the peer was delivered.
- **Fix:** It must be valid by the machine's clock.
- **Cost:** None measured.
- **Test:** `e2e/scenarios/apt/expired-release-does-not-fail-update-in-outage.py`
