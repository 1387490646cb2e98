# A missed undo overrode a later withdrawal

- **Found by:** the model tester `core`.
- **Symptom:** `withdraw` on a restored origin exited 0, and peers served the file once the trackers had returned.
- **Cause:** Only settings that differed from the outdated roster got a change time.
- **Fix:** Every setting that a command names gets one. `replace-mirror` and `replace-tracker` also merge the other servers' rosters before they copy a rate, vote or region.
- **Test:** `e2e/scenarios/recovery/merge-keeps-repeated-withdrawal.py`.
