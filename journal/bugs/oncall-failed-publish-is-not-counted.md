# A publish that failed during a key rotation was not counted

- **Found by:** the model tester `oncall`.
- **Symptom:** While a rotation waited for a tracker majority, `publish` exited 1 and `failed_publish_total` stayed 0.
- **Cause:** A wrapper returned the error before the function that counts and logs failures.
- **Fix:** `publishArchive` waits for the rotation itself.
- **Test:** `e2e/scenarios/cli/failed-publish-is-counted.py`.
