# A `chown` after the upgrade makes a 0.2.0 peer delete retired files

- **Found by:** the model tester `lastcheck`.
- **Symptom:** The generation jumped, and an offline peer of 0.2.0 deleted a retired package when it returned.
- **Cause:** `origin/legacypeers.go` took new change times of the key files for a restore, except at the first start.
- **Fix:** Every release replaces `state` and `publish-log.json` for each acknowledged head. A copy over them keeps their creation times and changes their modification times; `chown` changes neither. If the two times agree in both files, the key files' change times do not count.
- **Cost:** A `cp -a` that reverts neither file is not detected. It loses no head that this origin has acknowledged.
- **Failed attempt:** In c3ab6df, each start and each head replaced a marker file with a random name, which a copy invalidated and `chown` did not. Release 0.2.0 signs heads without replacing it, so [a restore after a downgrade lost an acknowledged head](recovery-downgrade-hides-restore.md). That is worse than this bug, and the marker was removed.
- **Test:** `e2e/scenarios/lastcheck-chown-after-upgrade-expires-retired-files.py`, `TestUpgradedOriginAssumesLegacyPeersUnlessItIsRestored`
