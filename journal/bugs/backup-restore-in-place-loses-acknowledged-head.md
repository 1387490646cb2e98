# A restore over the existing files lost an acknowledged head

- **Found by:** the model tester `backup`.
- **Symptom:** Within 30 days of an upgrade, a joint restore was followed by a low generation, which the lost head replaced. One trigger was `cp -a` or the guide's three files after a second origin had published. The other was `rsync -r --inplace` from a backup of 0.2.0.
- **Cause:** Since af63874, a copy that reverted neither `state` nor `publish-log.json` counted as `chown`. A copy with new times was never detected at the first start after an upgrade.
- **Fix:** Changed inodes of the key files count again. A modification of one of the two files over 0.5 s after its creation counts by itself.
- **Failed attempt:** Requiring changed key files beside that modification missed rsync, which skips them.
- **Cost:** [The `chown` bug](lastcheck-chown-after-upgrade-expires-retired-files.md) is open again. A write that stalls for 0.5 s can have the same effect.
- **Test:** `e2e/scenarios/recovery/restore-in-place-keeps-acknowledged-head.py`, also with `--keys` and `--rsync`.
