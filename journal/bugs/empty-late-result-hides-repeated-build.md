# An empty result hid the repeated build

- **Found by:** the model tester `review`.
- **Symptom:** A client downloaded 8.0 MB instead of 0.2 MB.
- **Cause:** The origin and the trackers kept the empty result in the next generation.
- **Fix:** Both drop it with the generation. So does a peer, also while a call waits for it.
- **Cost:** None.
- **Test:** `delta/retried-build-reaches-waiting-download.py`.
