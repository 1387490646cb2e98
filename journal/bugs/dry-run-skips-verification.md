# A dry run disabled the verification of re-added content

- **Found by:** the model tester `publish`.
- **Symptom:** The next publish acknowledged a corrupt copy.
- **Cause:** A hit in the hash cache skipped the import, which held the verification.
- **Fix:** A publish reads each stored copy that it uses and that is not live. This costs a catalog lookup for each file.
- **Test:** `e2e/scenarios/publish/dry-run-verifies-files.py`.
