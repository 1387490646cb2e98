# A deferred prefetch was reported as a network fault

- **Found by:** the model tester `swarm`.
- **Symptom:** The log and `doctor` said to check the network, although no mirror was asked.
- **Cause:** `ListStalls` ignored the planned delay.
- **Fix:** It omits such downloads.
- **Cost:** None.
- **Test:** `deferred-prefetch-reports-no-network-fault.py`
