# A tracker's failure raised the maximum of online machines

- **Found by:** a model-run [independent check](../independent-checks.md#serve-join-and-the-report).
- **Symptom:** After 24 restarts of servers and of 3 peers, the report had "3 (at most 5)". The account keeps that maximum for 400 days.
- **Cause:** Each tracker's answer was added to the last results of the others. A failed tracker's result lasts up to 7.5 s, and its peers move sooner.
- **Fix:** The account takes a sum only once every tracker has answered or failed in the same round of polls.
- **Limit:** A tracker of 0.2.1 is polled less often, so its last result still counts.
- **Test:** `report/failover-counts-machine-once.py`: 7 of 4 machines without the fix.
