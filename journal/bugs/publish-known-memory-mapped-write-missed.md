# A publish missed a write through a memory mapping

- **Found by:** the model tester `publish`.
- **Symptom:** The origin kept serving the earlier content of a file that no index lists.
- **Cause:** A write to a page that is already dirty does not update the file's times, on which the hash cache relies.
- **Fix:** The origin writes back the dirty pages of a file before it reads it, so every later write faults and updates the times. On tmpfs, which has no writeback, it uses no cached hash.
- **Cost:** A publish waits for the writeback of new archive files, and hashes an archive on tmpfs in full. An overlay whose upper layer is on tmpfs is not recognized.
- **Test:** `e2e/scenarios/publish/memory-mapped-write-is-detected.py`
