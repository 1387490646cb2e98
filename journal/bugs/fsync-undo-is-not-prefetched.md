# A package was not prefetched again after `withdraw --undo`

- **Found by:** the model tester `fsync`.
- **Symptom:** The package stayed missing until the next generation.
- **Cause:** A change of the withdrawals started no prefetch pass. A repair had hidden that for an immediate undo.
- **Fix:** Each roster change starts a pass.
- **Test:** `e2e/scenarios/withdrawal/undo-is-prefetched.py`, also with `--at-once`.
