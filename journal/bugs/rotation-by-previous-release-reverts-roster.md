# A rotation by release 0.2.0 reverted roster changes

- **Found by:** the model tester `rotation`.
- **Symptom:** After `rotate-key --offline` of 0.2.0 on an older `state`, the rollout, a voter and a withdrawal were reverted, or the origin refused every repetition.
- **Cause:** The origin read absent rotation flags as a stolen key.
- **Fix:** Without flags, an unchanged epoch means a trusted key. A refusal of such a rotation says that the repetition needs the current release. `--stolen` of 0.2.0 on a backup that missed another `--stolen` repeats that epoch, and so counts as trusted.
- **Test:** `e2e/scenarios/recovery/rotation-by-old-release-keeps-roster.py` and `--one-voter`.
