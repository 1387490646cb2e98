# A lost writeback error left a hole in a complete file

- **Found by:** the model tester `store`.
- **Symptom:** After failed writes and the eviction of its inode, a file with wrong blocks was complete and exported.
- **Cause:** The hash came from the page cache before the sync. Linux loses a writeback error with the cached inode.
- **Fix:** A commit hashes the whole file after its sync, also for staged files and so for the origin's imports.
- **Cost:** A download's whole hash now delays its commit, and an import is hashed once more. Not measured.
- **Test:** `e2e/scenarios/store/writeback-error-is-detected.py`.
