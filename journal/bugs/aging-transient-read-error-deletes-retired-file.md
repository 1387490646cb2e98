# One read error deleted the only copy

- **Found by:** the model tester `aging`.
- **Symptom:** After EIO during one request, the origin answered 404 for a retired package.
- **Cause:** The store took EIO, and any failed `stat`, for data loss.
- **Fix:** The file is moved aside and read again with backoff. It returns if it is intact. A failed `stat` deletes nothing.
- **Cost:** A quarantined file does not count against the size limit. The origin's `lost_files` still listed the file just after its return.
- **Test:** `e2e/scenarios/store/transient-read-error-keeps-retired-file.py`.
