# A restored origin reverted the withdrawals of version 0.1

- **Found by:** the model testers `publish` and `operator`.
- **Symptom:** After an upgrade, a restore and a roster change without trackers, peers served a withdrawn file.
- **Cause:** A roster of version 0.1 has no change times, so the merge took nothing from it. The same held for changes beyond the 512 recorded ones.
- **Fix:** The sequence of such a roster, in Unix seconds, is its horizon, and a merge also takes the settings that a later horizon covers. A roster that 0.2.0 derived from one of 0.1 has no horizon and may descend from any of them, so it takes nothing from them.
- **Test:** `e2e/scenarios/recovery/restore-keeps-withdrawal-of-old-release.py`, `e2e/scenarios/recovery/restore-keeps-withdrawal-of-old-origin.py`, `TestRosterOfVersion01IsDatedByItsSequence`, `TestMergeKeepsMoreWithdrawalsThanARosterHasChangeTimes`.
