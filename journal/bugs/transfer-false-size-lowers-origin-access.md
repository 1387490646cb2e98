# A false size lowers origin access (open)

- **Found by:** the model tester `transfer`.
- **Symptom:** One of 12 requesters gets origin access.
- **Cause:** One request's size sets `originAccessLimit`.
- **Fix:** None yet. The maximum over all requests passed the script in a trial.
- **Test:** `e2e/scenarios/transfer-false-size-lowers-origin-access.py`.
