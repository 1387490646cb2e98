# A truncated import was acknowledged

- **Found by:** the model tester `core`.
- **Symptom:** Without replicas, `publish` exited 0, and the origin answered 404 for the new package.
- **Cause:** Only the wait for replicas checked the new files again.
- **Fix:** Every publish checks them before the commit, and once more before it exits. After a loss before the commit, it imports the archive again.
- **Cost:** Two `stat` calls for each changed file.
- **Test:** `truncated-import-is-not-acknowledged.py`.
