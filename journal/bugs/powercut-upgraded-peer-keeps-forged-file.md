# A peer upgraded just after a theft recovery keeps the forged package (open)

- **Found by:** the model tester `steward`; reproduced by the model fixer `powercut`.
- **Symptom:** A replica followed the recovery publish with 0.2.0 and was then upgraded. One publish later it still served and exported the thief's package as a retired file.
- **Cause:** Rows are revoked only in the switch that enters an epoch, which records `EpochStart`. Release 0.2.0 records none. Its next collection [deletes all earlier retired files](recovery-rotation-expires-files-of-released-replica.md), but the upgrade came first.
- **Failed attempt:** The model fixer `epoch` built a late revocation, for peers only. If `EpochStart` was zero and `HistoryStart` preceded the head's epoch, the next `CatchUp` fetched the retired lists and revoked the unlisted rows that the epoch's first released generation had retired. The test then passed in 3 of 3 runs.
- **Why it was undone:** It loses genuine files. In a variant of the test without a thief, the origin publishes the package itself, is restored from a key backup without the archive's `.pkgswarm/`, and rotates with `--offline --stolen`. With the change, the upgraded replica answered 404 and dropped the package from its export in 3 of 3 runs. Without it, the replica served and exported the package in 3 of 3. In both histories the row was signed by the old key, was retired by the recovery, and is missing from the origin's list, so the peer cannot tell them apart. A peer that enters the epoch with the current release [has that loss already](../../e2e/scenarios/recovery/theft-with-restore-keeps-retired-files.py). The variant is not in the suite, because it races with the collection of 0.2.0.
- **Test:** `e2e/scenarios/recovery/upgraded-peer-drops-forged-file.py` is expected to fail.
