# A restore after a downgrade lost an acknowledged head

- **Found by:** the model tester `recovery`.
- **Symptom:** An upgraded origin was backed up, downgraded to 0.2.0, and published. After a joint restore with `cp -a`, generation 2 was acknowledged after 5, and the lost head replaced it.
- **Cause:** The generation marker of c3ab6df counted as proof that no restore had happened. Release 0.2.0 never replaces the marker, so the copy overwrote the same inode and left it valid.
- **Fix:** The marker is removed. Such a copy and `chown` leave equal metadata on it.
- **Cost:** [The `chown` bug](lastcheck-chown-after-upgrade-expires-retired-files.md) is open again.
- **Test:** `e2e/scenarios/recovery/restore-is-detected-after-downgrade.py`
