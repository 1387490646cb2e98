# apt 3 gave a busy origin behind a proxy no retry

- **Found by:** the model tester `assumptions`.
- **Symptom:** An upgrade failed on apt 3 if the origin's proxy added an error page to a 503 with `Retry-After`.
- **Cause:** apt 3 reports that as `TooManyRequests`, and the method knew only `HttpError503`.
- **Fix:** Both count as busy.
- **Cost:** None.
- **Test:** `e2e/scenarios/apt/upgrade-survives-busy-origin-behind-proxy.py`.
