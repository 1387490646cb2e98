# Purge failed on a mount point

- **Found by:** the model tester `operator`.
- **Symptom:** `dpkg --purge` exited 1.
- **Cause:** `postrm` removed the state directory itself.
- **Fix:** It must delete every file, and removes the directories that it can.
- **Test:** `e2e/scenarios/packaging/purge-succeeds-on-mirror-disk.py`
