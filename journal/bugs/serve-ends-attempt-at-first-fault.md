# Transient faults of the upstream kept `serve` from finishing

- **Found by:** the model testers `assumptions` and `reports`.
- **Symptom:** With 5% of 503s, a third of 300 packages arrived in 45 s. A truncated response, or a limit of two transfers, never let it finish.
- **Cause:** One error ended the attempt, progress did not reset the backoff, and no file was resumed.
- **Fix:** Each file is retried and resumed, and the last retries run alone ([decision](../following-an-upstream.md)).
- **Cost:** Up to four requests for a failing file, and one for the release file.
- **Test:** `serve/serve-survives-transient-upstream-faults.py` and `serve/serve-follows-upstream-with-two-transfers.py`.
