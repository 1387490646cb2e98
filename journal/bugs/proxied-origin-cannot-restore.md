# An origin behind a reverse proxy restored nothing from peers

- **Found by:** the model tester `operator`.
- **Symptom:** Files that a replica had stayed lost.
- **Cause:** The restore endpoint listened on loopback, and so dialed only loopback.
- **Fix:** During a restore it uses the wildcard address unless all trackers are on loopback.
- **Test:** `e2e/scenarios/recovery/proxied-origin-restores.py`.
