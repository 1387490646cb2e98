# A merge that overfilled the roster was dropped

- **Found by:** the model tester `publish`, by reading.
- **Symptom:** The withdrawals of the losing roster vanished without a message.
- **Cause:** A node kept an unmerged roster only if the merge could be signed.
- **Fix:** Nodes keep and apply it. The origin drops reasons until it fits, and otherwise logs an error until `--expire` makes room.
- **Test:** `TestMergeThatOverfillsTheRosterKeepsEveryWithdrawal`.
