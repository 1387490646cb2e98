# A holder without file descriptors is banned (open)

- **Found by:** the model tester `transfer`.
- **Symptom:** A ban for an hour.
- **Cause:** Each failed read is sent as a rejection.
- **Fix:** None yet. Closing the session after 16 failed reads passed the script in a trial.
- **Test:** `e2e/scenarios/transfer-descriptor-exhaustion-bans-honest-holder.py`.
