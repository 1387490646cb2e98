# Unsigned bytes of a release file ended a hold

- **Found by:** the model tester `boundary`.
- **Symptom:** A held machine installed a later version after a mirror changed the armor header or the signature's key ID.
- **Cause:** The header ended elsewhere than in apt, and the signer came from the unhashed area.
- **Fix:** The split is apt's, signers come from the hashed area, and a file that cannot be identified counts as later.
- **Cost:** On hold, an unrelated repository with the same names and no known signer is held too.
- **Test:** `e2e/scenarios/withdrawal/armor-header-does-not-end-hold.py`
