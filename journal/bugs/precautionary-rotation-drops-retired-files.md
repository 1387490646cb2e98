# `rotate-key --stolen` dropped genuine retired files

- **Found by:** the model tester `sysadmin`.
- **Symptom:** After an upgrade or a restore, `rotate-key --stolen` and a publish, the origin answered 404 for retained packages that it had signed itself.
- **Cause:** The fix for [a thief's retired files](operator-jc12-forged-file-stays-answerable.md) kept only the entries of generations that the same catalog had built. Release 0.2 did not record those, and a restored catalog did not build the later ones.
- **Fix:** Only the documented recovery from a theft, `--offline --stolen`, revokes entries. `--stolen` alone already trusted the previous key's roster, and now trusts its entries too; `trusted-epochs.json` keeps that decision until the publish. For a theft, the newest consecutive generations of the publish log count as built. Entries that were only trusted do not, so a later recovery still revokes them.
- **No fix exists** for a theft together with a restore. Let an origin start from a backup of generation 2 and find generation 3 on the trackers. Its disk and every message are the same whether its own lost disk or a thief signed generation 3, and the archive may have changed since. One answer must serve both cases, so the operator's flags choose it. For the same reason, `--stolen` alone after a real theft keeps the thief's retired paths, as in 0.2. The publish log of 0.2 does not tell a failed publish from a foreign one, nor which rows a later foreign generation added.
- **Test:** `e2e/scenarios/recovery/precautionary-rotation-keeps-retired-files.py` (also `--restored`), `operator-theft-after-upgrade-keeps-retired-files.py` (also `--after-precaution`)
