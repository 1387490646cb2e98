# A refused export directory or swarm file exited 1

- **Found by:** the model tester `sysadmin`.
- **Symptom:** systemd restarted the peer until its start limit, and then refused the corrected configuration.
- **Cause:** Errors from using a path were no configuration errors.
- **Fix:** `config.ClassifyError` makes each of them one, unless a system call failed.
- **Test:** `e2e/scenarios/cli/refused-export-directory-has-usage-exit-code.py`
