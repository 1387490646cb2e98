# A queued delta was replaced by its package

- **Found by:** the model tester `network`.
- **Symptom:** From a source of 20 kB/s, a package ten times the size of its delta was downloaded, and the upgrade took far longer than on 4d16dda.
- **Cause:** The fix of `delta-missing-delta-blocks-download` gave the awaited package a timeout of 15 s, which also ran while its delta was queued behind the source's other uploads.
- **Fix:** That timeout is 75 s while the tracker or an offer shows that a peer has the delta. It stays finite and below the gateway's, because the holder may never deliver. A delta that only servers have keeps the 15 s.
- **Test:** `e2e/scenarios/delta/queued-delta-stays-delta.py`.
