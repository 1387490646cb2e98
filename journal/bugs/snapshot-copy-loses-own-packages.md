# An accepted copy of a 0.2 export lost the operator's packages

- **Found by:** the model tester `snapshot`.
- **Symptom:** With a copy by `cp -r`, the operator's own package and the retired ones were deleted, and nothing was preserved.
- **Cause:** The peer first linked the live files into its store. The second ownership check then took the tree for its own.
- **Fix:** Preservation no longer depends on that check: it keeps [every file whose content is not stored](snapshot-adopted-copy-loses-files.md).
- **Test:** `e2e/scenarios/export/copy-keeps-own-packages.py`
