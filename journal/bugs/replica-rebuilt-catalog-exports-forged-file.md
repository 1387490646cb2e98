# A rebuilt catalog kept a thief's package in the export

- **Found by:** the model tester `replica`.
- **Symptom:** The forged path was still exported two publishes after the recovery.
- **Cause:** The export keeps the stored files that a rebuilt catalog does not list.
- **Fix:** From the tree of another epoch it keeps only [those that the new retired lists name](snapshot-rotation-ends-exported-files.md).
- **Test:** `e2e/scenarios/export/rebuilt-catalog-exports-no-forged-file.py`
