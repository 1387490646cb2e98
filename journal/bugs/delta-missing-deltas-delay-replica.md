# Missing deltas delayed a replica by 20 s for every 256

- **Found by:** the model tester `delta`, by reading.
- **Symptom:** With the origin down and 600 deltas missing at the mirror, the first export took 64 s.
- **Cause:** The switch waited for the timeout of every delta, 256 at a time.
- **Fix:** After 16 failures, a switch or a refresh cancels the remaining deltas and leaves them to the background retry. Without the cancellation, the fetches that had started meanwhile doubled the wait. **Cost:** available deltas may then reach the export later than their packages.
- **Test:** `e2e/scenarios/delta/missing-deltas-do-not-delay-export.py`
