# The first publish of an epoch accepted changed packages and an older Date

- **Found by:** the model tester `archive`.
- **Symptom:** After `rotate-key --stolen`, the origin replaced the bytes of its own package.
- **Cause:** The first publish of every epoch skipped both checks, so that a thief's entries cannot block the recovery.
- **Fix:** Both checks always run. After a theft (`--offline --stolen`) they consider only the entries that this origin built; otherwise all.
- **Cost:** After a theft, entries without a record of their publish, as on a restored origin, still restrict nothing: they look like the thief's.
- **Test:** `e2e/scenarios/recovery/precautionary-rotation-refuses-changed-package.py` (also `--older-date`); `operator-stolen-key-package-blocks-recovery.py` checks the recovery.
