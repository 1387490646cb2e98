# An interrupted `doctor` reported false failures

- **Found by:** the model tester `sysadmin`.
- **Symptom:** Ctrl-C gave exit code 1 and wrong fixes.
- **Cause:** Each check turned the canceled context into a finding.
- **Fix:** The command discards the findings after an interrupt.
- **Test:** `e2e/scenarios/cli/interrupted-doctor-reports-no-failure.py`
