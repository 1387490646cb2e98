# A publish failed behind a buffering tunnel

- **Found by:** the model tester `break-copies`.
- **Symptom:** It failed after 20 s while the replica received bytes.
- **Cause:** The tunnel had acknowledged 2 MiB at once, and only acknowledgements counted as progress.
- **Fix:** The bytes that the replica reports as received count too.
- **Cost:** None. A replica could already extend the wait by reporting writes.
- **Test:** `replica-counts-behind-buffering-tunnel.py`.
