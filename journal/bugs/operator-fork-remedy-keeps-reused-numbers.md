# A peer kept the numbers of a discarded fork

- **Found by:** the model tester `operator`.
- **Symptom:** `get` reported a file that was not stored, and the peer sent other content under its number.
- **Cause:** The store's keys were never compared with the catalog.
- **Fix:** The store binds no key that the newest index gives to other content, and `peer/storedkeys.go` corrects the keys after each start, switch and rebuild of `store.db`.
- **Test:** `e2e/scenarios/recovery/fork-remedy-ends-reused-numbers.py`
