# One undeletable corrupt file ended `verify`

- **Found by:** the model tester `unlink`.
- **Showed as:** Seven other corrupt copies stayed stored and exported (B3, S7, E7).
- **Cause:** Since d9dea5e a failed deletion is an error, and the first error canceled the remaining verifications.
- **Fix:** `Store.Verify` checks every blob, and then returns the first error.
- **Test:** `e2e/scenarios/store/verify-continues-after-undeletable-file.py`.
