# Stale peer serves withdrawn file

- **Found by:** the model tester `laptop`.
- **Status:** Open; a known issue.
- **Symptom:** A peer without a tracker misses a withdrawal in an outage. Before its next poll, a plain HTTP request gets the file. `--suspension` is a race, so it is no variant.
- **Cause:** Only `OpenForApt` calls `checkMissedWithdrawal`.
- **Fix:** None was attempted. Plain requests could make the same query.
- **Test:** `e2e/scenarios/laptop-stale-peer-serves-withdrawn-file.py`, an expected failure.
