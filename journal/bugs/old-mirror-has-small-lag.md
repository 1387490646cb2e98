# `doctor` accepted a mirror that had stopped 30 hours ago

- **Found by:** the model tester `operator`.
- **Symptom:** After 100 quick publishes, its `lag_seconds` was 29.
- **Cause:** The lag came from the record of the last 100 publishes.
- **Fix:** A mirror that lacks all of them lags by the age of its own signed head.
- **Cost:** That overstates the lag by the time until the next publish.
- **Test:** `doctor-reports-old-mirror.py`
