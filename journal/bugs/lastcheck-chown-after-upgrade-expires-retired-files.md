# A `chown` after the upgrade makes a 0.2.0 peer delete retired files

- **Found by:** the model tester `lastcheck`.
- **Symptom:** The generation jumped, and an offline peer of 0.2.0 deleted a retired package when it returned.
- **Cause:** `origin/legacypeers.go` takes new change times of the key files for a restore, except at the first start.
- **Fix:** **Open.** Without that test, a restore over the existing files could repeat a generation.
- **Failed attempt:** In c3ab6df, each start and each head replaced a marker file with a random name, which a copy invalidated and `chown` did not. Release 0.2.0 signs heads without replacing it, so [a restore after a downgrade lost an acknowledged head](recovery-downgrade-hides-restore.md). That is worse than this bug, and the marker was removed.
- **Failed attempt:** af63874 ignored the change times if `state` and `publish-log.json` were unmodified. [A restore beside a second origin then lost an acknowledged head](backup-restore-in-place-loses-acknowledged-head.md): such a copy leaves the same metadata as `chown`.
- **Test:** `e2e/scenarios/recovery/chown-after-upgrade-keeps-retired-files.py`
