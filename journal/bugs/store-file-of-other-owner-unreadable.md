# A `chown` of the export made stored files unreadable

- **Found by:** the model tester `review`.
- **Symptom:** The gateway answered 503.
- **Cause:** Only a file's owner may use `O_NOATIME`.
- **Fix:** After `EPERM` the store opens the file without it.
- **Test:** `e2e/scenarios/store/file-of-other-owner-is-readable.py`
