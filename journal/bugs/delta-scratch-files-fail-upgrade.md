# Scratch files filled the disk

- **Found by:** the model tester `delta`.
- **Symptom:** Other downloads failed with ENOSPC.
- **Cause:** Nothing reserved space for a worker.
- **Fix:** All workers together reserve at most half of the unclaimed free space; otherwise the package is downloaded. The target's size
  stands for that of older versions, so a much larger base can still exceed it.
- **Test:** `e2e/scenarios/delta/scratch-files-leave-space-for-upgrade.py`
