# A held peer could not rebuild its catalog

- **Found by:** the model tester `store`.
- **Symptom:** After one request for a file that nobody had, a lost catalog stayed lost.
- **Cause:** The rebuild required every section and apt index that was ever requested.
- **Fix:** The rebuild of a held generation requires no apt index, and a failed attempt drops the requests for sections that are not stored.
- **Test:** `e2e/scenarios/store/held-catalog-is-rebuilt.py`
