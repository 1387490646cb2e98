# A thief's pins outlived the recovery

- **Found by:** the model tester `core2`.
- **Symptom:** Files that were pinned for generation 2^63 - 1 kept a replica's disk full.
- **Cause:** No later generation existed to end them.
- **Fix:** A replica refuses a generation beyond the certificate's epoch, and ends stored pins beyond it. In a new epoch, the origin ends those of all earlier ones before it publishes.
- **Cost:** None.
- **Test:** `theft-recovery-frees-replica-space.py`.
