# The method bypassed a held peer of release 0.1

- **Found by:** the model tester `operator`.
- **Symptom:** apt left the hold while `status` showed it.
- **Cause:** That gateway answers the method's paths with 404.
- **Fix:** The method recognizes that answer by its body, and requests the ordinary path.
- **Cost:** None.
- **Test:** `e2e/scenarios/packaging/new-method-uses-previous-peer.py`.
