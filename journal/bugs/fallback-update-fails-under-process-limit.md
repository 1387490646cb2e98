# The method died under a low process limit

- **Found by:** the model tester `fallback`.
- **Symptom:** `apt-get update` failed with ten hosts and a limit of 48.
- **Cause:** Go's threads and the child processes count toward the limit.
- **Fix:** The launcher checks that limit too.
- **Test:** `e2e/scenarios/fallback-update-fails-under-process-limit.py`
