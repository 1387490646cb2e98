# The recovery from a theft needed every replica

- **Found by:** the model tester `break-copies`.
- **Symptom:** After a thief's unusable head, no publish succeeded while one of two replicas was down.
- **Cause:** The publish asked all replicas for an index that none could repair.
- **Fix:** It does not ask if the suspect head's index is complete, or was committed without its snapshots. For any other head it still asks, because a replica may have a real index.
- **Cost:** None.
- **Test:** `theft-recovery-continues-without-one-replica.py`.
