# The request to the origin lacked apt's proxy credentials

- **Found by:** the model tester `lastcheck`.
- **Symptom:** The proxy answered 407, and the upgrade failed behind a lagging mirror.
- **Cause:** The origin's stock method started after the method had dropped its privileges, and could not read `auth.conf`.
- **Fix:** It starts before that, which costs one more child process.
- **Test:** `e2e/scenarios/apt/upgrade-uses-proxy-credentials.py`
