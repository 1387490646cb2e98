# `apt update` failed with ENOSPC where stock apt succeeded

- **Found by:** the model tester `aptclient`.
- **Symptom:** With free space for one to two times an uncompressed index, every update failed.
- **Cause:** Since the fix of `lists-owned-by-sandbox-user`, apt copies the uncompressed index that the peer delivers, so it exists twice.
- **Fix:** The method accepts an uncompressed index only with room for both copies, its earlier such indexes and 256 MiB. Otherwise apt's
  mirror supplies the compressed one. If that fails, room for both copies suffices, and without it the method asks the origin.
  `lowspace-several-indexes-fill-disk` changes that order.
- **Cost:** A machine with less free space downloads whole compressed indexes from its mirror.
- **Test:** `e2e/scenarios/apt/update-fits-on-disk.py` and its variant, `e2e/scenarios/withdrawal/low-space-update-uses-held-index.py`.
