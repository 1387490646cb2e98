# A package rollback ended the hold

- **Found by:** the model tester `operator`.
- **Symptom:** apt upgraded while `status` showed the hold.
- **Cause:** `prerm` disabled apt for every downgrade, and nothing enabled it again.
- **Fix:** Only a rollback to 0.1 disables it, and `postrm` then runs `apt enable` of 0.1 with the same gateway and URLs.
- **Test:** `e2e/scenarios/packaging/package-rollback-keeps-hold.py`
