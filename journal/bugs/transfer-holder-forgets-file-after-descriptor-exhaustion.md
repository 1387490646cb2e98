# A holder stops offering intact files (open)

- **Found by:** the model tester `transfer`.
- **Symptom:** After 3 s without file descriptors, a holder stays unlisted.
- **Cause:** `appendStoredPiece` forgets a file after any read error.
- **Fix:** None yet. Announcing the file again after 5 s, if it is still stored, passed the script in a trial.
- **Test:** `e2e/scenarios/transfer-holder-forgets-file-after-descriptor-exhaustion.py`.
