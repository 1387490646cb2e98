# A replica's `verify` counted a file that it had just fetched as corrupt

- **Found by:** the model tester `headless`.
- **Symptom:** `Deleted 1 corrupt` during publishes, withdrawals and undos, without any corruption.
- **Cause:** A link in the spare tree counted as proof that the file had been exported. An export ends with a second update of the spare tree, which also links the files that were stored meanwhile.
- **Fix:** The exporter remembers the paths that only the spare tree has received.
- **Cost:** One `lstat` for each path that changes in the spare tree.
- **Test:** `TestFileStoredDuringAnExportIsPendingAndNotDamaged`.
