# A replica that missed a withdrawal and its expiry served the package

- **Found by:** a model's review of the replicas.
- **Symptom:** With release 0.3.0, the replica answered 200 for the withdrawn package after it had caught up.
- **Cause:** Inferred: the catch-up retired the entry only at the newest head, so the replica retained a file that the roster no longer withdrew.
- **Fix:** No change of the replica. The script passes since the change to the catalog's catch-up that keeps an expired withdrawal from returning.
- **Test:** `returning-replica-serves-no-expired-withdrawal.py`.
