# An obsolete missed-changes.json restored replaced voters

- **Found by:** the model tester `rotation`.
- **Symptom:** A routine offline rotation released two dead voters, and every publish failed.
- **Cause:** The copy of the file on the root key's machine is never deleted, and every later rotation applied its voters.
- **Fix:** The file names the refused certificate. Its voters apply only to a state that precedes the refusal.
- **Test:** `e2e/scenarios/recovery/obsolete-missed-changes-omit-dead-voters.py`.
