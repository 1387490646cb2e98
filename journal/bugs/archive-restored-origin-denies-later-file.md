# A restored origin without trackers answered 404 for a published package

- **Found by:** the model developer `publish`, from a lead of the model tester `sysadmin`.
- **Symptom:** It did so for the packages published after its backup, also while a key rotation was pending.
- **Cause:** It took itself for current unless its own state named a later generation.
- **Fix:** Until a tracker majority confirms its generation, an unknown package or `by-hash` path gets 503. Other paths keep 404, which apt needs to fall back from `InRelease` to `Release`.
- **Cost:** Without a majority, a package that never existed gets 503 too.
- **Test:** `e2e/scenarios/recovery/restored-origin-does-not-deny-later-file.py` (also `--rotation`)
