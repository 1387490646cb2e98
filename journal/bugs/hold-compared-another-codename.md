# A hold compared a release with another codename's

- **Found by:** the model tester `break-trust2`.
- **Symptom:** Of two distributions with one `Suite`, a later version of the older one installed on hold.
- **Cause:** The latest `Date` of all with that `Suite` decided.
- **Fix:** A held suite with the same `Suite` and `Codename` decides first. Otherwise the earliest `Date` does.
- **Cost:** None.
- **Test:** `e2e/scenarios/withdrawal/hold-covers-codenames-with-one-suite.py`
