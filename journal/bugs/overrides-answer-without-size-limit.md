# The gateway's overrides were read without a size limit

- **Found by:** the model tester `container`, by reading. It was not reproduced on the real programs.
- **Symptom:** A process on the gateway's port could make `apt enable`, as root, or the method buffer whatever it sends in 4 s (X10).
- **Cause:** `copyResource` lacked the hook's limit.
- **Fix:** It reads at most 16 MiB. A truncated answer is invalid and counts as none.
- **Cost:** None; 3,840 withdrawals need far less.
- **Test:** `TestOversizedOverridesAreTruncated`.
