# An rsync that outlasted two switches copied two generations

- **Found by:** the model developer `store`, as a limit of [an earlier fix](store-export-changes-under-reader.md).
- **Symptom:** The copy had files of two generations.
- **Cause:** The tree that rsync had as its working directory was reused for a later generation.
- **Fix:** An exported tree is [deleted and never reused](snapshot-subdirectory-copy-mixes-generations.md), so the reader fails with vanished files. Replacing only the root was tried first, and failed for readers of a subdirectory.
- **Test:** `e2e/scenarios/export/slow-copy-has-one-generation.py`
