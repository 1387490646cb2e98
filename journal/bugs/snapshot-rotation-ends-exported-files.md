# A precautionary rotation ended the exported retired packages of a rebuilt catalog

- **Found by:** the model tester `snapshot`.
- **Symptom:** The origin served them, and the replica's export did not.
- **Cause:** [The fix for a thief's files](replica-rebuilt-catalog-exports-forged-file.md) dropped every unlisted file of a tree of another epoch.
- **Fix:** Such a file stays if a stored retired list of the new epoch names its path and hash. If no source delivers that list before the switch, the file leaves the export.
- **Test:** `e2e/scenarios/export/rotation-keeps-exported-files.py`
