# The peer used all of a mirror's connections for its address

- **Found by:** the model tester `enduser`.
- **Symptom:** With `limit_conn 4`, `apt update` got 503 for another repository on that server during a download.
- **Cause:** The mirror pool's concurrency converges on exactly the server's limit.
- **Fix:** None. An attempt lowered the limit by one more transfer after a refusal, and delayed raises by a minute. The script then passed, but the downloads of `TestMirrorWithAConnectionLimitDeliversEverything` took 12 s instead of about 3 s. Any discovery of the limit also occupies all connections until a transfer ends.
- **Test:** `e2e/scenarios/transfer/peer-leaves-mirror-connections-to-apt.py`.
