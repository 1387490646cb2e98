# A lost or restored delta was never built again

- **Found by:** the model tester `CI`.
- **Symptom:** After `withdraw --undo`, the delta stayed in `lost_files`, and `TestUndoneWithdrawalRestoresThePackageAndItsDelta` timed out.
- **Cause:** A regression of the fix for a corrupt base. `verifyBase` hashed as many bytes as the entry of the base has, but a rebuild knows only the hash, so it hashed zero bytes.
- **Fix:** `verifyBase` hashes the whole file.
- **Test:** `TestUndoneWithdrawalRestoresThePackageAndItsDelta` in `e2e/deltas_test.go`
