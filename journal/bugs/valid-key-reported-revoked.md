# The origin called a valid key revoked

- **Found by:** the model tester `operator`.
- **Symptom:** With a `state` from before the last rotation and no tracker, it exited.
- **Cause:** Any stored state ended the wait for the certificate.
- **Fix:** It waits until a certificate names the key, or a tracker majority has another one.
- **Test:** `e2e/scenarios/recovery/valid-key-is-not-reported-revoked.py`.
