# A LAN-only peer had a session with the origin

- **Found by:** the model tester `transfer`.
- **Symptom:** `--sharing lan` opened a remote session.
- **Cause:** Origin access tested only whether uploads were enabled.
- **Fix:** Such a peer uses HTTP, even for an origin on its LAN.
- **Test:** `e2e/scenarios/network/lan-peer-has-no-session-with-remote-origin.py`.
