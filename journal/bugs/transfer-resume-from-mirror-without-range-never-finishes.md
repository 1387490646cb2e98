# A resume without Range never finished

- **Found by:** the model tester `transfer`.
- **Symptom:** Each attempt ended after 100 s of rereading the stored prefix.
- **Cause:** Discarded bytes counted as progress of the request.
- **Fix:** Only its own verified pieces extend the deadline of a request. The origin is then asked too.
- **Test:** `e2e/scenarios/transfer/resume-from-mirror-without-range-finishes.py`.
