# `verify` overlooked a deleted retired file, and the export lost it

- **Found by:** reading the fix of [a false corruption report](outage-failed-clean-reports-corruption.md), which recorded it as a cost.
- **Symptom:** After another program deleted the blob of a retired package, `verify` counted it as verified. An exporting peer then deleted its intact hard link from the export.
- **Cause:** `verify` took every unprotected record without a file for an interrupted deletion. The exporter linked only live files back into the store, and a refresh deletes what the store lacks.
- **Fix:** A deletion creates a marker file before the unlink, and removes it after the record. Only a marked record is an interrupted deletion, and that is not counted as verified. The exporter also links retired files back.
- **Cost:** One `mknod` and one `unlink` for each deleted blob, without a sync. If the marker cannot be created, or a power loss drops it, and the deletion is also interrupted, `verify` counts that file as corrupt once.
- **Test:** `e2e/scenarios/store/verify-detects-deleted-retired-file.py`, `TestVerifyTellsInterruptedDeletionFromLostFile`.
