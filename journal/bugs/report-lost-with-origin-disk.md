# The report's history ended with the origin's disk

- **Found by:** the model tester `operator`.
- **Symptom:** A restore with replicas, or a truncated `account.db`, set the report to 0.
- **Cause:** No replica had the account.
- **Fix:** It is a third record, written hourly and at a stop, outside the passes that a publish waits for. A merge keeps the larger version of each hour, so repeating it counts nothing twice.
- **Cost:** One compressed copy to each replica per hour. A stop waits up to 5 s for a replica that has just become silent.
- **Test:** `report-survives-origin-disk-loss.py`, `TestMergedCopyRestoresTheHistoryAndCountsNoReportTwice`.
