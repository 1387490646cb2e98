# Without a majority, `publish` failed after 21 s

- **Found by:** the model tester `publish`.
- **Symptom:** The documented limit is 15 s.
- **Cause:** The background synchronization held the lock for its own 10 s attempt. The wait for peers could add 6 s.
- **Fix:** A waiting publish ends the background attempt within 1 s. The wait for peers overlaps with the first attempt.
- **Test:** `e2e/scenarios/publish/publish-fails-promptly-without-majority.py`
