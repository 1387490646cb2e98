# `doctor` passed overrides that apt cannot read

- **Found by:** reading; reproduced by the model fixer `hook`.
- **Symptom:** The apt check was ok with an `apt-overrides.json` of mode 0600.
- **Cause:** It checked only directories.
- **Fix:** It also checks that file and the signed state.
- **Test:** `e2e/scenarios/cli/doctor-detects-private-overrides.py`.
