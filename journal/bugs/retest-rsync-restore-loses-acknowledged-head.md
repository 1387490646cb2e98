# After a restore with rsync, a lost head replaced an acknowledged one

- **Found by:** the model tester `retest`.
- **Symptom:** Within 30 days of an upgrade from 0.2.0, the servers were restored with `rsync -a --delete`. Generation 2 was acknowledged after 5, and a returning peer replaced it.
- **Cause:** The origin detected a restore by the change times of `swarm.toml` and the signing key. rsync skips those unchanged files, so the restore looked like an upgrade, which prevents the jump of the generation.
- **Fix:** A `catalog.db` that was created after its last head shows a restore. The catalog changes with every head, so rsync replaces it. After `rsync --inplace`, `state` and `publish-log.json` have modification times before their creation times, which also shows a restore.
- **Still open:** rsync on a file system without creation times looks like a file system snapshot (`voter-lost-head-replaces-acknowledged-one.md`). No piece number is reused.
- **Test:** `e2e/scenarios/recovery/rsync-restore-keeps-acknowledged-head.py`, also with `--inplace`; `TestUpgradedOriginAssumesLegacyPeersUnlessItIsRestored`
