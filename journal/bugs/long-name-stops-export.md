# A long name stopped an export

- **Found by:** the model tester `limits`.
- **Symptom:** Every switch failed with `ENAMETOOLONG`.
- **Cause:** A renewal appended 17 bytes to the directory's name.
- **Fix:** Such a directory is renewed under a hashed name in the staging root. A path that no tree can hold is omitted and logged.
- **Cost:** None.
- **Test:** `export-follows-after-long-name.py`
