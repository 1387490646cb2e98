# An rsync that outlasted two switches copied two generations

- **Found by:** the model developer `store`, as a limit of [an earlier fix](store-export-changes-under-reader.md).
- **Symptom:** The copy had files of two generations.
- **Cause:** The tree that rsync had as its working directory was reused for a later generation.
- **Fix:** Before a tree changes its generation, its entries move to a new root directory, and the old root is deleted. The reader then fails with vanished files. On a full disk the whole tree is deleted and linked again. A reader whose working directory is a subdirectory is not detached; it does not copy a whole generation in any case.
- **Test:** `e2e/scenarios/store-export-mixes-generations-in-slow-copy.py`
