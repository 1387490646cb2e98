# `apt enable` beside a stopped peer erased the gateway key

- **Found by:** the model tester `break-trust1`.
- **Symptom:** With a visible state directory and a gateway that is not on loopback, apt afterward accepted any process.
- **Cause:** The failed request's empty identity replaced the recorded one, and the hooks renewed no copy beside a visible state directory.
- **Fix:** A failed request keeps the identity. The hooks also renew a copy that has no key.
- **Cost:** One `grep` for each archive before an update or an installation.
- **Test:** `container-with-state-directory-records-gateway-key.py`.
