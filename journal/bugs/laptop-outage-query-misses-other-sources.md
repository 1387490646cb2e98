# Outage query misses other sources

- **Found by:** the model tester `laptop`.
- **Symptom:** A peer without a tracker misses a withdrawal in an outage. Before its next poll, apt installs the package from its cache, or from the mirror if the store is full.
- **Cause:** The hook reads only the saved overrides, and a refusal precedes `checkMissedWithdrawal`.
- **Fix:** The [hook's request](withdrawal-while-stopped.md) makes an isolated peer ask the servers. The peer also asks them before it refuses a package.
- **Cost:** If they are silent, an installation waits up to 1.5 s. The hook adds to the [delay after a route change](laptop-route-change-delays-stored-package.md),
  and `hedging-slow-answer-installs-withdrawn-package.py` now passes in the runs in which the waits outlast its slow answer.
- **Test:** `e2e/scenarios/withdrawal/outage-query-asks-other-sources.py`.
