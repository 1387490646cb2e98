# Invalid settings exited 1

- **Found by:** the model tester `operator`.
- **Symptom:** systemd restarted the daemon until its start limit, and the message named no file.
- **Cause:** Only the parser returned a configuration error. Later checks returned ordinary errors.
- **Fix:** Every check of a setting returns `config.ValueError`, which `configureDaemon` maps to the file that set the key and to exit code 78.
- **Test:** `e2e/scenarios/cli/invalid-configuration-has-usage-exit-code.py`
