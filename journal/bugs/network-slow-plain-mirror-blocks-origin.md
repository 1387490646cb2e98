# A slow mirror without piece hash lists blocked the origin

- **Found by:** the model tester `network`.
- **Symptom:** A download that began while the origin was down stayed on a mirror at 6 kB/s after the origin had returned.
- **Cause:** A transfer without the piece hash list holds the list's lock until the whole file has arrived. The fallback's request to the origin waited for that lock.
- **Fix:** The mirrors and the origin have separate locks.
- **Test:** `e2e/scenarios/transfer/slow-plain-mirror-yields-to-origin.py`.
