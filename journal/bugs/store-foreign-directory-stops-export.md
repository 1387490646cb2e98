# A directory of another user stopped a replica

- **Found by:** the model tester `store`.
- **Symptom:** After root had created `.well-known/` in the export, no further generation was exported.
- **Cause:** The update failed on a path that it could not delete, even after the exchange.
- **Fix:** Such a directory is renamed to `.pkgswarm-undeletable-*`, and a failure after the exchange no longer prevents the commit.
- **Test:** `e2e/scenarios/export/foreign-directory-does-not-stop-export.py`
