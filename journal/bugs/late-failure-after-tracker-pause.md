# A publish without a majority failed after 22 s instead of 15 s

- **Found by:** the model tester `core`.
- **Symptom:** One voter had been paused for many publishes, and a second was killed.
- **Cause:** The wait for one of the paused voter's 8 streams, and the handshake after it, each had their own timeout.
- **Fix:** The handshake ends 15 s after the request began.
- **Cost:** None.
- **Test:** `publish-fails-promptly-after-long-tracker-pause.py`.
