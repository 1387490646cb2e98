# One client's rate limit stalled the others for hours

- **Found by:** the model tester `guards`.
- **Symptom:** After requests with `rate=1`, no mirror delivered.
- **Cause:** A transfer slept for a delay from the earlier rate, and held its slot.
- **Fix:** The wait follows each change of the rate.
- **Cost:** None.
- **Test:** `client-rate-does-not-stall-other-client.py`
