# A rotation with --stolen after a joint restore skipped the lost generations

- **Found by:** seeded random schedules of restores, rotations and crashes on the real programs.
- **Symptom:** The origin and all trackers were restored, and the key was rotated with `--stolen` as the guide advises. Packages that were published and retired after the backup answered 404, although two replicas had them.
- **Cause:** A new epoch inherited only a head that a voter had accepted, because a head without an index would block the recovery. The restored voters had only the backup's.
- **Fix:** A rotation that trusts the previous key also takes a later head, once it has fetched and loaded that index from the archive, a replica or a mirror. Otherwise it warns and continues as before. `--offline --stolen` is unchanged, because that head may be the thief's.
- **Test:** `e2e/scenarios/recovery/rotation-after-joint-restore-keeps-retired-files.py`.
