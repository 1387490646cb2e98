# A withdrawal made a running publish fail

- **Found by:** an earlier lead, which the model fixer `publisher` reproduced.
- **Symptom:** `publish` exited 1 with "content is withdrawn", or with "data is not stored" after an undo.
- **Cause:** A publish read the withdrawals once, before its scan, but the store deletes and refuses withdrawn content at once.
- **Fix:** After such an error, the publish releases its imports and starts again with the current withdrawals. These attempts share the limit of 30 with conflicts between origins.
- **Cost:** Files that were not yet synced are copied again, and a reserved generation number can be skipped.
- **Test:** `e2e/scenarios/publish/running-publish-survives-withdrawal.py` and its variants. The history checker no longer excuses the error.
