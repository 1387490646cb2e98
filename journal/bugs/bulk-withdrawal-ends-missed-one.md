# 513 withdrawals ended one that the origin had missed

- **Found by:** the model tester `rotation`.
- **Symptom:** A restored origin withdrew 513 hashes, and a peer dropped an earlier withdrawal.
- **Cause:** A roster keeps 512 change times. The merge took the latest dropped time as that of a possible undo of every absent hash.
- **Fix:** The roster also records the latest dropped time of a removal, in an optional field, and only that time ends a withdrawal. Ignoring dropped times would instead revert every undo of more than 512 hashes. A missed withdrawal still loses if the winner has a later removal and 512 changes after it.
- **Test:** `e2e/scenarios/recovery/merge-keeps-withdrawal.py --without-undo`, `TestDroppedChangeTimesEndAMissedWithdrawalOnlyIfOneIsOfALaterRemoval`.
