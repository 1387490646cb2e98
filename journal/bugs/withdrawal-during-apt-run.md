# A package withdrawn during an apt run was installed

- **Found by:** the model testers `client`, `review`.
- **Symptom:** apt took it from its mirror.
- **Cause:** The gateway answered an open request with 404, and the method read the withdrawals once.
- **Fix:** The gateway answers 410. The method reads each new version of the file, before a fall-back and after each
  download.
- **Cost:** One `stat` per check.
- **Test:** `e2e/scenarios/withdrawal/withdrawal-applies-during-upgrade.py`,
  `e2e/scenarios/withdrawal/withdrawal-applies-during-download.py`.
