# A delta build blocked the restore of other files

- **Found by:** the model tester `swarm`.
- **Symptom:** While the origin rebuilt a delta after `withdraw --undo`, a live package with a corrupt stored copy got 503, although the archive had it.
- **Cause:** The only restore loop waited for every build.
- **Fix:** While it waits, the loop asks every source for the other missing files, on request and with its usual retry delays.
- **Test:** `e2e/scenarios/delta/build-does-not-block-restore.py`, also with `--mirror`.
