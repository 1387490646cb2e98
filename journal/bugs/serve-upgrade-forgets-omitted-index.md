# An upgraded `serve` waited for an index that it already omitted

- **Found by:** the model tester `break-serve`.
- **Symptom:** On a mirror without `binary-all`, the first release after the upgrade waited an hour.
- **Cause:** The records of release 0.3.0 have no omitted paths.
- **Fix:** They are derived from the stored release file, as the names are.
- **Cost:** None.
- **Test:** `serve/upgraded-serve-keeps-omission.py`.
