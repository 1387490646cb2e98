# A holder without file descriptors was banned

- **Found by:** the model tester `transfer`.
- **Symptom:** A ban for an hour.
- **Cause:** Each failed read was sent as a rejection.
- **Fix:** The holder closes the session once failed reads exceed successful ones by 16.
- **Test:** `e2e/scenarios/network/descriptor-exhaustion-bans-no-honest-holder.py`.
