# A peer that restarted often never collected

- **Found by:** the model tester `aging`.
- **Symptom:** Retired packages and catalog entries outlived their retention.
- **Cause:** The delay and the count of uncollected generations began again with each process.
- **Fix:** The count also comes from the catalog.
- **Test:** `e2e/scenarios/store/short-runs-collect-garbage.py`
