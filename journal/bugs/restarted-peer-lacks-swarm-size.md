# A restarted peer had a swarm size of zero

- **Found by:** the model tester `review`.
- **Symptom:** Until the next publish, it asked for no cached copy.
- **Cause:** The scheduler got the size only with a new state.
- **Fix:** It gets the size with each report of the tracker.
- **Cost:** None.
- **Test:** `transfer/restarted-peer-asks-for-cached-copies.py`.
