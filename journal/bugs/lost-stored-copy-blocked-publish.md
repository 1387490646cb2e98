# A lost stored copy failed every publish

- **Found by:** the model tester `core`.
- **Symptom:** A rollback or a move failed with "data is not stored", over 8 times in a row, although the archive and both replicas had the file.
- **Cause:** With a complete replica, the importer trusted the store's records, and nothing dropped the record of the lost file.
- **Fix:** After that error the publish runs once more, and checks each file.
- **Cost:** That publish skips a generation number.
- **Test:** `missing-stored-copy-does-not-block-publish.py`.
