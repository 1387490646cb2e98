# The generation decreased after a failed commit

- **Found by:** the model tester `store`.
- **Symptom:** After a failed meta page write, a restart and a power loss, the gateway served the earlier generation.
- **Cause:** The cached meta page was clean, so the sync at the start wrote nothing.
- **Fix:** A database rewrites and syncs its meta pages when it opens.
- **Cost:** One write of two pages for each database at a start.
- **Test:** `e2e/scenarios/store/generation-never-regresses-after-failed-commit.py`.
