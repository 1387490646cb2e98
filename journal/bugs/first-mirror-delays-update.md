# A hung mirror that apt did not use delayed each update

- **Found by:** the model tester `client`.
- **Symptom:** Updates took 10 s longer.
- **Cause:** The peer's check of the date waited for the roster's first mirror.
- **Fix:** For the method it waits 0.4 s, because the method asks apt's own mirror.
- **Cost:** None.
- **Test:** `e2e/scenarios/apt/first-mirror-does-not-delay-update.py`.
