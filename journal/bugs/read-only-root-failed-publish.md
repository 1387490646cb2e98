# No publish succeeded below a read-only root

- **Found by:** the model tester `break-copies`.
- **Symptom:** "sync the state directory: invalid argument".
- **Cause:** The initial sync included the parent of a mount point, and EROFS has no sync for directories.
- **Fix:** The parent's sync may fail with `EINVAL` or `EROFS`.
- **Cost:** None.
- **Test:** `origin-publishes-below-read-only-root.py`.
