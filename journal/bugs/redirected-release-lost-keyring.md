# A redirected Release was verified without the source's keyring

- **Found by:** the model tester `break-trust2`.
- **Symptom:** The method preferred a peer's file that apt then rejected, so the update failed.
- **Cause:** Only the process that got the request for `InRelease` knew `Signed-By`.
- **Fix:** It saves that option in apt's `partial` directory.
- **Cost:** One small file for each source with that option, during an update.
- **Test:** `e2e/scenarios/apt/redirected-release-uses-source-keyring.py`
