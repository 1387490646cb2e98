# A peer that skipped generations deleted a package too early

- **Found by:** the model tester `sysadmin`, by reading.
- **Symptom:** A package that returned and was retired again during the gap was collected at once.
- **Cause:** The catalog knew only its first retirement.
- **Fix:** Before it deletes a numbered file, the collection loads the retired lists that the catalog lacks. Until that succeeds, only eviction and `clean` delete the file.
- **Test:** `e2e/scenarios/store/collection-keeps-file-retired-again.py`
