# A late commit made empty voters count as complete, and numbers were reused

- **Found by:** the model tester `voter`.
- **Symptom:** After all voters lost their disks, a generation and its piece numbers were signed for two archives.
- **Cause:** Any commit of a new head ended a voter's "may be restored" state, even a refused one that was reserved before the voter started.
- **Fix:** Only an accepted head counts, and only if the voter has received its reservation since its start.
- **Test:** `e2e/scenarios/recovery/refused-head-allows-jump.py`, `TestHeadReservedBeforeARestartProvesNoContinuity`
