# A restored origin deleted a file that was retired again

- **Found by:** the model tester `sysadmin`.
- **Symptom:** A file was retired, backed up, added and retired again. The restored origin deleted it one generation after its last retirement.
- **Cause:** An entry of a retired list was ignored if any row had its path and content, so the first retirement counted.
- **Fix:** Such an entry is ignored only if that row is live or was retired no earlier.
- **Test:** `e2e/scenarios/store/restore-keeps-file-retired-again.py`, `TestRetentionOfAFileThatReturnedCountsFromItsLastRetirement`
