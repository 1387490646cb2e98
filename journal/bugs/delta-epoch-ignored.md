# Base selection ignored epochs

- **Found by:** the model tester `delta`.
- **Symptom:** Version 1:1.0 after 2.0 got no delta.
- **Cause:** Versions came from file names.
- **Fix:** The epochs of the control files decide if no lower name exists. A first attempt accepted any retired version, and failed the
  existing test that a downgrade has no base.
- **Test:** `e2e/scenarios/delta/version-with-epoch-gets-delta.py`
