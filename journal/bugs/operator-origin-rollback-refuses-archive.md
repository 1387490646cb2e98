# After a downgrade to 0.1, the origin refuses the unchanged archive

- **Found by:** the model tester `operator`.
- **Symptom:** Release 0.1 refuses it with "Date is older", until the suite is signed again.
- **Cause:** Since 0.2.0 the entry of `InRelease` has the file's own time, which apt sends to its mirror. Release 0.1 reads that time as the published `Date`.
- **Fix:** None. The refusing code is that of 0.1, and giving the entry the `Date` again would make mirrors send `InRelease` where stock apt gets 304. The guarantees cover upgrades and mixed swarms, not a downgrade of the origin. Nothing is lost: 0.2.0 accepts the unchanged archive, and 0.1 the next signed one.
- **Test:** `e2e/scenarios/recovery/origin-rollback-continues.py` passes. `operator-origin-rollback-refuses-archive.py` is expected to fail.
