# One 503 of an https mirror gave apt lists ahead of it

- **Found by:** the model tester `review2`.
- **Symptom:** The upgrade then failed with a full peer and an http origin.
- **Cause:** Any failure of the mirror led to the peer.
- **Fix:** A transient failure goes to apt, which repeats the request.
- **Test:** `e2e/scenarios/recheck-https-mirror-error-fails-upgrade.py`
