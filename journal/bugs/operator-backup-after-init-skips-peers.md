# A backup made straight after `init` restarted at generation 1

- **Found by:** the model testers `operator` and `review`.
- **Symptom:** The restored origin did not wait for peers, and signed generation 1 and its piece numbers again.
- **Cause:** The `new-swarm` marker, which skips the wait, was part of the backup.
- **Fix:** The marker holds the inode and change time of the signing key file, which no copy keeps. It skips the wait only within a minute of `init`. Piece numbers come from the clock even with it.
- **Test:** `e2e/scenarios/recovery/backup-after-init-reaches-peers.py`, `review-backup-after-init-reuses-numbers.py`; `TestCopyOfTheNewSwarmMarkerIsInvalid`
