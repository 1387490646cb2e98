# Stale peer serves withdrawn file

- **Found by:** the model tester `laptop`.
- **Symptom:** A peer without a tracker misses a withdrawal in an outage. Before its next poll, a plain HTTP request gets the file. `--suspension` is a race, so it is no variant.
- **Cause:** Only `OpenForApt` calls `checkMissedWithdrawal`.
- **Fix:** One condition, `mayHaveMissedWithdrawal`, starts the query for the apt method, plain requests and `get`.
- **Cost:** An isolated peer delays these by up to 0.7 s, at most once in 5 s.
- **Test:** `e2e/scenarios/withdrawal/stale-peer-refuses-withdrawn-file.py`; `--get` covers `get`.
