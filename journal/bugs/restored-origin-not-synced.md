# A restored origin acknowledged files that were only in the page cache

- **Found by:** the model tester `core`.
- **Symptom:** After `cp -a`, a publish and a power loss, the origin's retained files and its key were empty.
- **Cause:** Only replicas synced what they found at their start.
- **Fix:** `durable.InitialSync` does so for the origin, the replicas and the voters' objects. The origin begins at its start, and a publish waits for the end.
- **Cost:** One `fsync` for each stored file after each start. See [the decision](../checked-copies.md).
- **Test:** `restored-origin-syncs-store-before-acknowledgement.py`.
