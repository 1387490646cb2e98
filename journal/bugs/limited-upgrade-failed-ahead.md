# An upgrade under `ulimit` failed ahead of the mirror

- **Found by:** the model tester `client`.
- **Symptom:** 404 beside a healthy origin.
- **Cause:** apt's own method ran without the redirect to the servers.
- **Fix:** The launcher gives apt the record's servers as alternate URIs. It reads only the default lists directory.
- **Cost:** None measured.
- **Test:** `e2e/scenarios/apt/limited-upgrade-works-ahead-of-mirror.py`
