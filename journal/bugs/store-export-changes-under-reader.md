# An rsync of an export copied two generations

- **Found by:** the model tester `store`.
- **Symptom:** The copy had one generation's marker and another's files.
- **Cause:** The tree that left the export directory was updated at once, although rsync had it as its working directory.
- **Fix:** That tree is kept as `export-spare.previous` until the next generation, and only loses the files that leave the store. A peer cannot see its readers, so a copy that lasts longer must be repeated. **Cost:** a third set of directories, which a full disk drops, and one more walk per export.
- **Test:** `e2e/scenarios/export/tree-is-stable-for-reader.py`
