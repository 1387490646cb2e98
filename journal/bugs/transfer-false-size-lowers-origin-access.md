# A false size lowered origin access

- **Found by:** the model tester `transfer`.
- **Symptom:** One of 12 requesters got origin access.
- **Cause:** One request's size set `originAccessLimit`.
- **Fix:** The limit follows the largest size of all requests.
- **Test:** `e2e/scenarios/network/false-size-keeps-origin-access.py`.
