# A failed export into an earlier tree was not repaired

- **Found by:** the model tester `rollback`.
- **Symptom:** After a publish could not write `.pkgswarm/` in one of two alternating trees, `withdraw` left that tree's earlier head.
- **Cause:** Since 92f4045, that head counted as a switch back to an earlier snapshot.
- **Fix:** A publish resets the record of the last complete export.
- **Test:** `e2e/scenarios/publish/failed-archive-metadata-write-is-completed.py`.
