# A mirror that joined after `apt enable` ended a hold

- **Found by:** the model tester `aptuser`.
- **Symptom:** A held machine whose source or mirror list gained that mirror installed the next generation.
- **Cause:** The method knew only the URLs of `apt enable`.
- **Fix:** `apt-overrides.json` lists the roster's mirrors, and the hold applies to them. They are never used to select what the peer supplies, because a roster could then name another repository.
- **Test:** `e2e/scenarios/withdrawal/hold-survives-new-mirror.py`
