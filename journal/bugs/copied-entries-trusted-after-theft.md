# An origin that was rebuilt during a theft trusted the thief's published entries

- **Found by:** a model's review of the replication's records.
- **Symptom:** The recovery from a theft kept retired paths that the thief had recorded at the replicas, unless the operator deleted a file.
- **Cause:** The signing key can write that record, and the origin did not remember where its entries came from.
- **Fix:** The origin notes the generation at which it copied them. The recovery discards them unless its backup, which precedes the theft, has a later generation.
- **Cost:** Without such a backup and without the archive's record, the paths that were retired before the rebuild end with the recovery.
- **Test:** `origin-rebuilt-during-theft-keeps-no-forged-path.py`, `TestRecoveryFromATheftTrustsCopiedEntriesOnlyIfTheyPrecedeTheBackup`.
