# Outage query misses other sources

- **Found by:** the model tester `laptop`.
- **Status:** Open; a known issue.
- **Symptom:** A peer without a tracker misses a withdrawal in an outage. Before its next poll, apt installs the package from its cache, or from the mirror if the store is full.
- **Cause:** The hook reads only the saved overrides, and a refusal precedes `checkMissedWithdrawal`.
- **Fix:** None was attempted. A query before a refusal would delay an isolated peer's apt by up to 0.7 s.
- **Test:** `e2e/scenarios/laptop-outage-query-misses-other-sources.py`, an expected failure.
