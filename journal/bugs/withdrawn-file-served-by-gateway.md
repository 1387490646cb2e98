# The gateway served a withdrawn file

- **Found by:** the model testers `client`, `store`.
- **Symptom:** It did so just after a start, and while its disk was blocked.
- **Cause:** It did not wait for the first signed state, and relied on the store's deletion.
- **Fix:** Requests wait for a tracker's answer or the end of the first query. Each read checks the roster in memory.
- **Cost:** Up to 5 s after a start without a tracker.
- **Test:** `e2e/scenarios/withdrawal/withdrawn-file-is-refused-after-start.py`,
  `e2e/scenarios/withdrawal/withdrawal-applies-during-blocked-write.py`.
