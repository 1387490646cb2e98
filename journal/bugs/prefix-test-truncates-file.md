# `TestFaultDuringTheSyncOfAPrefixFailsOnlyTheNextCommit` failed under load

- **Found by:** a run of the store's tests at a load of 190.
- **Symptom:** A write found a file of 0 bytes.
- **Cause:** The test's `flipBit` rewrote the file with `os.WriteFile`, which truncates it, while the test still wrote pieces.
- **Fix:** `flipBit` writes one byte in place.
- **Cost:** None.
- **Test:** `TestFaultDuringTheSyncOfAPrefixFailsOnlyTheNextCommit`
