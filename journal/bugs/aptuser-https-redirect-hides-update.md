# A redirect to https hid an update of the mirror

- **Found by:** the model tester `aptuser`.
- **Symptom:** With a frozen swarm, `apt update` exited 0 with old lists.
- **Cause:** The comparison followed the redirect in apt's http method, which ignores `Acquire::https`.
- **Fix:** The method's own requests use the stock method of each URI's scheme. That costs one more child process.
- **Test:** `e2e/scenarios/apt/https-redirect-shows-update.py`
