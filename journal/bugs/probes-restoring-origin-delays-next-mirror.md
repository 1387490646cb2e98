# A restored origin delayed the next mirror

- **Found by:** the model tester `probes`.
- **Symptom:** apt asked the second mirror 31 s late while the origin answered 503.
- **Cause:** The method repeated the request to the origin before apt got the first mirror's 404.
- **Fix:** A 503 defers the request to the next mirror's method, like an unanswered probe. The last method still waits.
- **Test:** `e2e/scenarios/apt/restoring-origin-does-not-delay-next-mirror.py`.
