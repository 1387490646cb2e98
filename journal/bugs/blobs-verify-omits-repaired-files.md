# `verify` omitted the files that a concurrent refresh had repaired

- **Found by:** a lead that `verify` miscounts, which the model fixer `blobs` reproduced.
- **Symptom:** With 10 of a replica's 150 stored packages deleted, `verify` reported 0, 1 and 1 corrupt files in three runs. With 10 truncated, it once reported 7. All were repaired.
- **Cause:** The command starts a refresh, which replaces missing and truncated files before the store's pass reaches them.
- **Fix:** From the start of the command, each damaged file that an acquisition discards counts, once.
- **Cost:** None. A file that a client's read or the scrub deletes first is only logged.
- **Test:** `TestVerifyCountsALostFileThatAnotherOperationRepairs`.
