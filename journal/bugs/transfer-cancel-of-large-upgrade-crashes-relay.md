# A canceled upgrade crashed a relaying peer

- **Found by:** the model tester `transfer`.
- **Symptom:** A nil dereference after Ctrl-C.
- **Cause:** A relay that waited for a slot was taken as unknown to the scheduler, and was never stopped there.
- **Fix:** A download records whether it is scheduled.
- **Test:** `e2e/scenarios/network/relay-survives-cancel-of-large-upgrade.py`.
