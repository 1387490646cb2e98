# A replica that returned to a memory snapshot counted without the later files

- **Found by:** a model's review of the replication.
- **Symptom:** A publish counted a replica that lacked what had been published since the snapshot. A unit test shows it; no virtual machine was reverted.
- **Cause:** The process kept its `instance`, so the origin did not repeat the pins, and the check covers only pinned files.
- **Fix:** Each response to a pin has a serial, which the next request repeats. A replica that is behind it begins a new instance.
- **Cost:** None. `status` counts such a replica until the next publish or manifest.
- **Test:** `TestReplicaThatReturnsToAMemorySnapshotGetsTheLaterFilesBeforeItCounts`.
