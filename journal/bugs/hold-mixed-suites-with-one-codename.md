# A hold mixed up suites with one Codename

- **Found by:** the model tester `client`.
- **Symptom:** A held machine installed a later version.
- **Cause:** The latest `Date` of all suites with that `Codename` decided.
- **Fix:** A hold matches by `Suite` first. Two suites whose names derive from the `Codename` never match, or a hold of `noble` would delete the lists of `noble-security`.
- **Cost:** None measured.
- **Test:** `e2e/scenarios/withdrawal/hold-covers-suites-with-one-codename.py`
