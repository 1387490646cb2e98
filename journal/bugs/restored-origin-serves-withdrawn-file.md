# A restored origin served a withdrawn file while the trackers were down

- **Found by:** the model tester `operator`.
- **Symptom:** The origin served the file although a mirror had the withdrawal.
- **Cause:** It asked the mirrors only before a publish or a roster change.
- **Fix:** Without a tracker majority it asks them at its start and every minute.
- **Test:** `TestRestoredOriginLearnsAWithdrawalFromAMirror`.
