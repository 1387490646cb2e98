# `dpkg-reconfigure` ignored preseeded answers

- **Found by:** the model tester `operator`.
- **Symptom:** The earlier settings stayed.
- **Cause:** `config` replaced every answer with the value in the files.
- **Fix:** `postinst` records the applied answers, and the files replace only an unchanged one.
- **Test:** `e2e/scenarios/packaging/reconfigure-applies-answers.py`
