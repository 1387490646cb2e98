# A chown before an upgrade made peers of 0.2.0 delete their retired files

- **Found by:** the model tester `retest`.
- **Symptom:** After `chown -R` of the origin's directory and an upgrade, the generation jumped, and a stopped peer of 0.2.0 deleted a package that was retired one publish earlier.
- **Cause:** The origin took new change times of `swarm.toml` and the signing key for a restore.
- **Fix:** At the first start after an upgrade, only the creation time of `catalog.db` shows a restore. `chown`, `chmod` and a rename keep it. The cost: a backup that is copied over the existing files just before that start is taken for an upgrade, and can repeat a generation, as in 0.2.0.
- **Still open:** A move to another file system cannot be told from a restore. Nor can a `chown` after the upgrade, or on a file system without creation times. The generation then jumps unless a tracker has seen a legacy peer. Removing the detection was rejected: files that expire early harm less than a lost head that replaces an acknowledged one.
- **Test:** `e2e/scenarios/recovery/chown-before-upgrade-keeps-retired-files.py`, `TestUpgradedOriginAssumesLegacyPeersUnlessItIsRestored`
