# One restarting voter made a publish start again and again

- **Found by:** the model tester `retest`.
- **Symptom:** After the trackers had restarted together, a publish repeated its wait for the number clock whenever one of the three restarted.
- **Cause:** The origin took the latest start of any voter that granted its reservation as the time of a possible loss of heads.
- **Fix:** It takes the time since which a majority, and all voters but one, have lost no vote. The catch-up of that one voter finds every later head. No catch-up follows the restore of a memory snapshot, so a majority without that voter must also have granted the reservation. A plain majority was rejected: of five voters, two could catch up from each other's backups. Their restart therefore still repeats the first publish after a joint restart.
- **Test:** `e2e/scenarios/publish/restarting-voter-does-not-repeat-publish.py`, `TestRestoreTimeIgnoresTheRestartOfOneVoter`, `TestEarlierRestoreTimeNeedsTheGrantsOfAMajority`
