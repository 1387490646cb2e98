# One tracker of version 0.1 counted as a majority

- **Found by:** the model tester `operator`.
- **Symptom:** A rotation lost a withdrawal that this tracker had missed.
- **Cause:** The origin took a pong without "may be behind" for a majority's confirmation.
- **Fix:** It asks each voter and counts the answers itself.
- **Test:** `e2e/scenarios/recovery/rotation-distrusts-one-old-tracker.py`.
