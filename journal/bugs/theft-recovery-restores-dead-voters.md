# The recovery from a theft restored replaced voters

- **Found by:** the model tester `operator`.
- **Symptom:** The running trackers stopped voting, and no command could resume publishing.
- **Cause:** The origin released the backup's voters without asking them.
- **Fix:** If no majority of them answers and the swarm's voters do, the origin exits before the release. It cannot tell the operator's replacements from the thief's, so it names them, and a repeated `rotate-key` takes them.
- **Test:** `e2e/scenarios/recovery/theft-recovery-omits-dead-voters.py`, `TestRecoveryFromATheftTakesReplacedVotersOnlyWhenItIsRepeated`.
