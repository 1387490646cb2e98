# A redirect to https prevented the fall-back to an http origin

- **Found by:** the model tester `fallback`.
- **Symptom:** With a stopped peer and a lagging mirror, the upgrade got 404.
- **Cause:** The process's scheme decided whether clear text is allowed.
- **Fix:** The source's scheme decides.
- **Test:** `e2e/scenarios/apt/upgrade-follows-redirect-to-https.py`
