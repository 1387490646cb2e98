# A rotation reverted confirmed roster changes

- **Found by:** the model testers `operator` and `admin`.
- **Symptom:** After a rotation from a backup or a stale mirror, the rollout, a mirror and an undo were reverted.
- **Cause:** The first start copied only added withdrawals from the previous key's roster.
- **Fix:** It merges the two rosters by their change times, as after a restore. Only `--offline --stolen` still takes withdrawals alone, because the thief may have made the other changes; it also ignores `state-unmerged`.
- **Test:** `e2e/scenarios/recovery/rotation-keeps-roster.py`, `e2e/scenarios/recovery/rotation-keeps-undo.py`.
