# A peer's state-copy omitted unmerged withdrawals

- **Found by:** the model tester `rotation`, from reading.
- **Symptom:** Without its other state files, as after a full disk, a restarted peer forgot a withdrawal that the origin had not merged yet.
- **Cause:** The copy held only the newest signed roster.
- **Fix:** It also holds the unmerged rosters. Above 256 KiB in total it needs free space.
- **Test:** `TestRedundantHolderKeepsAnUnmergedWithdrawalInItsCopy`.
