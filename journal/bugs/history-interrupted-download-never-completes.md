# An interrupted package with a delta never completed

- **Found by:** the model tester `history`.
- **Symptom:** After a restart or a `Range` request, every request for the package hung.
- **Cause:** A job waited for a plan before its first step, and no plan concerns a package that has all its pieces.
- **Fix:** Every job takes one step at its start, which commits such a package.
- **Test:** `e2e/scenarios/delta/interrupted-download-completes.py`
