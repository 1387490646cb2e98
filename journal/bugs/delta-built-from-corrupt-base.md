# A delta was built from a corrupt base

- **Found by:** the model tester `delta`.
- **Symptom:** The published delta failed on intact peers.
- **Cause:** The worker verified the delta against the same corrupt bytes.
- **Fix:** The builder checks the base's hash first. A result that rots before its publish is still not checked.
- **Test:** `e2e/scenarios/delta/corrupt-base-is-not-used.py`
