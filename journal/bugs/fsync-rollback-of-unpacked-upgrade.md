# A rollback to 0.1 from an unpacked upgrade broke apt

- **Found by:** the model tester `fsync`.
- **Symptom:** `apt-get update` failed with "Method http has died unexpectedly".
- **Cause:** dpkg skips `prerm` for an unconfigured package, so apt's settings still named a command that 0.1 lacks.
- **Fix:** `postrm` saves and deletes those settings for such a rollback too.
- **Test:** `e2e/scenarios/packaging/unpacked-upgrade-rolls-back.py`.
