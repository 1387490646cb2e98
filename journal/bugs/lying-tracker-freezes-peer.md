# One lying tracker froze a peer while the mirrors lagged

- **Found by:** the model tester `core2`.
- **Symptom:** The peer stayed on its generation, and served a withdrawn package, beside a reachable origin.
- **Cause:** With three or more mirrors, polls asked only those.
- **Fix:** Every sixth poll asks a content server, which is about every 45 minutes. Until then the tracker can still hide a state.
- **Cost:** 200,000 peers send the content servers about 75 requests a second in all (computed).
- **Test:** `honest-tracker-ends-freeze.py`
