# `list` called a catalog damaged that did not fit on the disk

- **Found by:** a lead, which the model fixer `blobs` reproduced.
- **Symptom:** Without `catalog.db` and on a full disk, `list` reported "database is damaged". `status`, `get` and `doctor` named the lack of space.
- **Cause:** A database whose creation is deferred returned `ErrDamaged` itself.
- **Fix:** Its error names the cause, and still matches `ErrDamaged`.
- **Test:** `e2e/scenarios/store/missing-catalog-is-not-reported-damaged.py`.
