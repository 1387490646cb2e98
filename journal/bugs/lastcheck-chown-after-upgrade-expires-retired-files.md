# A `chown` after the upgrade makes a 0.2.0 peer delete retired files

- **Found by:** the model tester `lastcheck`.
- **Symptom:** The generation jumped, and an offline peer of 0.2.0 deleted a retired package when it returned.
- **Cause:** `origin/legacypeers.go` takes new change times of the key files for a restore, except at the first start.
- **Fix:** **Open**; none was tried. Without that test, a restore over the existing files could repeat a generation.
- **Test:** `e2e/scenarios/lastcheck-chown-after-upgrade-expires-retired-files.py`
