# A killed delta build was not repeated

- **Found by:** the model tester `delta`.
- **Symptom:** No later generation had the delta.
- **Cause:** One failure excluded the pair until a restart.
- **Fix:** A pair has three attempts.
- **Test:** `e2e/scenarios/delta/killed-build-is-repeated.py`
