# A hold and `apt disable` deleted the signer restriction

- **Found by:** the model tester `break-trust2`.
- **Symptom:** Afterward, apt accepted a suite with another repository's key, although the release file had `Signed-By`.
- **Cause:** Both deleted the release file.
- **Fix:** They leave a backdated copy of a file that has this field.
- **Cost:** Until the next successful update, the lists have a release file with an invalid signature.
- **Test:** `e2e/scenarios/apt/deleted-lists-keep-signer-restriction.py`
