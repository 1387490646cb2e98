# The comparison with apt's mirror ignored `Acquire::Retries::Delay`

- **Found by:** the model tester `mirrorlist`.
- **Symptom:** With 5 retries, no delays and a first mirror that refused connections, an update took 36 s instead of 2 s.
- **Cause:** The comparison had its own constants for the delays.
- **Fix:** `aptconfig.RetryPolicy` reads apt's three settings, and serves every retry of a request to apt's mirror.
- **Test:** `e2e/scenarios/apt/comparison-respects-retry-delay.py`.
