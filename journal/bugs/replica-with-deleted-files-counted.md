# A replica counted although its files were deleted

- **Found by:** the model tester `core`.
- **Symptom:** `publish` exited 0 while the only running replica lacked 4,132 of 5,000 retained packages. `status` counted a replica for 1 s after it lost its disk.
- **Cause:** A publish trusted the replica's background check of 256 files per second, and `status` the last heartbeat.
- **Fix:** Each publish, and each reported loss, makes the replica check every pinned file. `status` sends a heartbeat.
- **Cost:** See [the decision](../checked-copies.md). `status` waits up to 1 s for a replica that has just become silent.
- **Test:** `replica-with-deleted-files-is-not-counted.py`, `emptied-replica-is-not-counted.py`, `TestPublishChecksEveryFileOfACountedReplica`.
