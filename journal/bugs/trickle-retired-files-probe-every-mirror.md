# Each retired file was requested from every mirror

- **Found by:** the model tester `trickle`.
- **Symptom:** 200 retired packages caused 5,000 requests to 12 mirrors, and took 12 s instead of 1.3 s.
- **Cause:** Since 17bcce7, no miss of a retired file was recorded.
- **Fix:** Each mirror has a separate record for retired files, and one request probes while the others wait. Retries ignore the record, and it applies only while the origin works.
- **Test:** `e2e/scenarios/transfer/retired-files-do-not-probe-every-mirror.py`, `TestMissOfARetiredFileAppliesOnlyToRetiredFiles`.
- **Cost:** For 8 s after one miss, the origin sent retired files that a mirror still had (`retired-miss-keeps-mirror.py`). It now takes three misses without a delivery. The 200 packages then cause 78 requests.
