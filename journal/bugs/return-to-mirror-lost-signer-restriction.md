# The return to the mirror accepted another key

- **Found by:** the model tester `break-trust2`.
- **Symptom:** A hostile mirror installed a package with another repository's key, or without a signature through `trusted=yes`.
- **Cause:** The mirror's release file was verified in an empty lists directory, but apt takes both restrictions from its present file.
- **Fix:** That directory starts with a [backdated copy](../lists-ahead-of-the-mirror.md#returning-to-the-mirror) of the present file.
- **Cost:** One copy of each release file that is ahead, during that check.
- **Test:** `e2e/scenarios/apt/return-to-mirror-keeps-signer-restriction.py`
