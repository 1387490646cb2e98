# `dpkg-reconfigure` dropped answers that were never applied

- **Found by:** the model tester `sysadmin`.
- **Symptom:** An answer preseeded before an upgrade, or `enable-apt` without `swarm.toml`, never took effect.
- **Cause:** `postinst` recorded every answer as applied.
- **Fix:** It records only what took effect. Without a record, every answer other than its default is pending.
- **Test:** `e2e/scenarios/packaging/reconfigure-keeps-unapplied-answer.py`
