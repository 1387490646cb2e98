# A slow hedged transfer excluded a fast mirror

- **Found by:** the model tester `laptop`.
- **Symptom:** The primary transfer failed while a hedged one ran at 12 kB/s. A third, fast mirror got no request, and 3 MB did not arrive in 40 s.
- **Cause:** Since 882f0d9 a hedged transfer outlasts the primary one, and its only target was twice that one's rate.
- **Fix:** If a further mirror is usable, the hedged transfer ends when a new one at the preferred rate would complete first.
- **Cost:** If that mirror is no faster, the hedged transfer's bytes are downloaded again.
- **Test:** `e2e/scenarios/transfer/slow-hedge-keeps-fast-mirror.py`.
