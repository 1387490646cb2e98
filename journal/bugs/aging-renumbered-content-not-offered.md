# Stored content was not offered under its current number

- **Found by:** the model tester `aging`.
- **Symptom:** A replica listed a file as complete that no neighbor could get from it.
- **Cause:** Only a request bound a key. Content that returned with a new number, or outlived `store.db`, got none.
- **Fix:** `peer/storedkeys.go` gives each stored content the catalog's key.
- **Test:** `e2e/scenarios/store/renumbered-content-is-offered.py`
