# A holder stopped offering intact files

- **Found by:** the model tester `transfer`.
- **Symptom:** After 3 s without file descriptors, a holder stayed unlisted.
- **Cause:** `appendStoredPiece` forgot a file after any read error.
- **Fix:** The file is announced again after 5 s if the store still has it.
- **Test:** `e2e/scenarios/network/holder-keeps-file-after-descriptor-exhaustion.py`.
