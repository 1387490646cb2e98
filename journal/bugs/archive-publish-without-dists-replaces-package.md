# A publish without dists/ replaced a package

- **Found by:** the model testers `archive` and `sysadmin`.
- **Symptom:** It accepted new bytes for a listed package, and later refused the original ones.
- **Cause:** A tree without a suite counted as plain files, whatever had been published before.
- **Fix:** The check also applies while a live or retained generation has a suite.
- **Test:** `e2e/scenarios/publish/publish-without-dists-keeps-package-immutable.py`
