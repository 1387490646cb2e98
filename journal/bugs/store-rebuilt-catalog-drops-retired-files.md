# A catalog rebuild deleted retired packages

- **Found by:** the model tester `store`.
- **Symptom:** They left the export and the store within 70 s.
- **Cause:** Collection took a numbered blob that the catalog lacked as expired.
- **Fix:** A blob that may predate the catalog stays stored and exported until a whole retention has passed since the rebuild.
- **Test:** `e2e/scenarios/store/rebuilt-catalog-keeps-retired-files.py`
