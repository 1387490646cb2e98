# One 503 of an https mirror gave apt lists ahead of it

- **Found by:** the model tester `review2`.
- **Symptom:** The upgrade then failed with a full peer and an http origin.
- **Cause:** Any failure of the mirror led to the peer.
- **Fix:** The method asks the peer only after apt's retries. A longer outage still leads to the peer, whose lists can be ahead.
- **Test:** `e2e/scenarios/apt/upgrade-survives-https-mirror-error.py`
