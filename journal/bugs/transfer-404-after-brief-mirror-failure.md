# 404 after a brief mirror failure

- **Found by:** the model tester `transfer`.
- **Symptom:** A mirror answered 502 for 3 s, and the client got 404.
- **Cause:** Only the origin's answer decided.
- **Fix:** 404 needs that answer from the mirrors too. Other failures are retried for 20 s and give 503.
- **Test:** `e2e/scenarios/transfer/brief-mirror-failure-causes-no-404.py`.
