# A hold lost the mirror's latest Date

- **Found by:** the model tester `break-trust2`.
- **Symptom:** After a hold and an outage, the lists returned to a replayed release.
- **Cause:** The hold deleted the only file with that `Date`.
- **Fix:** It first saves the `Date` in the suite's record, which stays while it is later than the lists.
- **Cost:** One small file for each such suite.
- **Test:** `e2e/scenarios/withdrawal/return-after-hold-refuses-replay.py`
