# The peer used all of a mirror's connections for its address

- **Found by:** the model tester `enduser`.
- **Symptom:** With `limit_conn 4`, `apt update` got 503 for another repository on that server during a download.
- **Cause:** The mirror pool's concurrency converges on exactly the server's limit.
- **Fix:** None was tried. Staying one transfer below the discovered limit is a candidate.
- **Test:** `e2e/scenarios/enduser-peer-exhausts-mirror-connections.py`.
