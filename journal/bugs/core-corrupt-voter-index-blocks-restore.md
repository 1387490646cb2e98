# Corrupt index objects at the voters were acknowledged, and blocked a restored origin

- **Found by:** the model tester `core`.
- **Symptom:** `publish --verify` exited 0, and a restored origin could never publish, although the archive and a mirror had the objects.
- **Cause:** An accepted vote counted as an intact index, and the origin then asked only the voters for it.
- **Fix:** A publish of an unchanged archive repeats the commit, in which voters verify their objects and receive the corrupt ones again. A recovery tries the archive, mirrors and peers after the voters.
- **Test:** `e2e/scenarios/recovery/restore-survives-corrupt-voter-index.py`, `TestRepeatedCommitReplacesACorruptIndexObject`
