# The pins of a withdrawal outlived a downgrade and a purge

- **Found by:** the model tester `break-withdrawal`.
- **Symptom:** After a rollback to 0.3.0 and an undo, apt omitted the upgrade.
- **Cause:** 0.3.0 does not know the file.
- **Fix:** `prerm` deletes it before a version below 0.4.0. Without the package, it must still be deleted by hand.
- **Test:** `e2e/scenarios/withdrawal/package-rollback-ends-withdrawal-pins.py`
