# An unverified release file did not count as ahead

- **Found by:** the model tester `break-trust2`.
- **Symptom:** With `trusted=yes` and without the key, lists stayed ahead after `apt disable` or an outage.
- **Cause:** apt stores such an `InRelease` as `Release`, and the record was compared with the first name.
- **Fix:** `Lists.LocateRelease` finds the stored file.
- **Cost:** None.
- **Test:** `e2e/scenarios/apt/unverified-signature-is-recorded-as-ahead.py`
