# A file returned after its withdrawal had expired

- **Found by:** the model tester `fleet`; the stopped replica was a lead, and the returned file was found by reading.
- **Symptom:** An origin that was restored from a backup before the withdrawal served the file, and signed it into its retired list. A replica that was stopped throughout served it too. `--expire` also accepted content that had returned to the archive after the last publish.
- **Cause:** A catalog that skips generations retires a file at the recovered generation, and the signed retired list only added entries. The expiry consulted only the record of the last publish.
- **Fix:** In the first generation after an expiry, the origin and the replicas keep only the retired entries that the publisher lists, as at the start of an epoch. `--expire` hashes the archive's unpublished files.
  Doing this only after skipped generations failed: a running replica collects up to a minute later than the origin, and served the file that the restored origin had copied to it again.
- **Cost:** A replica reads the snapshots and retired lists once for each expiry, and then loses any retention beyond the origin's. `--expire` lists the archive, and fails if that is unreadable.
- **Limits:** The restored origin keeps the content under its hash until its retention ends. An ordinary peer that missed the withdrawal keeps its own retired entries, as P3 requires.
- **Tests:** `e2e/scenarios/withdrawal/restore-does-not-serve-expired-withdrawal.py`, `stopped-replica-does-not-serve-expired-withdrawal.py`, `expiry-does-not-republish-archived-content.py`.
