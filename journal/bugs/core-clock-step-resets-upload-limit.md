# A clock step erased the monthly upload count

- **Found by:** the model tester `core`.
- **Symptom:** After the clock was briefly in another month, the limit was granted again.
- **Cause:** Any other month reset the count.
- **Fix:** `peer.json` also keeps the previous month with a count, which applies again if the clock returns to it.
- **Test:** `e2e/scenarios/network/upload-limit-survives-clock-step.py`.
