# A hung replica delayed a publish after the loss of a retained file

- **Found by:** the model tester `break-copies`.
- **Symptom:** The publish took 10 s instead of 0.4 s.
- **Cause:** The question for the lost file waited until the replica's heartbeat failed.
- **Fix:** A replica that lacked all of those files at its last pass has 2 s to answer.
- **Cost:** That publish still takes 2 s more.
- **Test:** `hung-replica-does-not-delay-publish.py`.
