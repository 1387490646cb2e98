# A peer forgot a withdrawal after a full disk or a damaged file

- **Found by:** the model tester `core`; the damaged file was a lead.
- **Symptom:** After a restart the peer served the withdrawn file from an outdated mirror.
- **Cause:** Only the next received state repeated a failed write, and one file held the only copy.
- **Fix:** Every role repeats the write each second and at its stop. A peer also keeps the certificate and roster in `state-copy`, a preallocated file that it overwrites in place. A copy-on-write file system still needs free space for that.
- **Test:** `e2e/scenarios/withdrawal/withdrawal-survives-unsaved-state.py`, `TestHolderSavesAgainWithoutAnotherState`, `TestRedundantHolderKeepsWithdrawalsIfEitherFileIsDamaged`.
