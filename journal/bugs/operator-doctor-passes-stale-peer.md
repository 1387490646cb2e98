# `doctor` passed a peer that was behind or cut off

- **Found by:** the model tester `operator`.
- **Symptom:** Every check was ok.
- **Cause:** It ignored `latest_generation`, and excused a missing tracker unless sharing was `internet`.
- **Fix:** Both are warnings. The unit test case "LAN sharing" expected ok, against the manual, and now expects a warning.
- **Test:** `e2e/scenarios/cli/doctor-detects-stale-peer.py`
