# The method died under fakeroot

- **Found by:** the model tester `client`.
- **Symptom:** Every http source failed in a rootless container.
- **Cause:** fakeroot cannot intercept a static binary, and the failure to drop privileges was fatal.
- **Fix:** The method then uses only apt's own method, and still applies holds and withdrawals.
- **Cost:** No swarm in that case.
- **Test:** `e2e/scenarios/apt/method-runs-under-fakeroot.py`.
