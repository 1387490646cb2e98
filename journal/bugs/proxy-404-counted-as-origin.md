# A proxy's 404 counted as the origin's answer

- **Found by:** the model tester `client2`.
- **Symptom:** Lists went ahead although apt reached no content server.
- **Cause:** The probe accepted any 404.
- **Fix:** It verifies the signed state, and asks for an absent index only after a 403.
- **Cost:** A server sends its signed state instead of a 404 for each suite that goes ahead.
- **Test:** `e2e/scenarios/apt/proxy-404-keeps-lists-at-mirror.py`
