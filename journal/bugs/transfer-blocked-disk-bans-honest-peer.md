# A blocked disk got an honest peer banned

- **Found by:** the model tester `transfer`.
- **Symptom:** A ban in about one run of five.
- **Cause:** Any recent message counted as evidence of withholding, although its sender might not have read the answer.
- **Fix:** A ban needs more offers than may be unanswered, and another one 17.5 s later. One passing run is weak evidence for this fix.
- **Test:** `e2e/scenarios/transfer-blocked-disk-bans-honest-peer.py`.
