# `verify` did not count the corrupt files that had no record

- **Found by:** the model tester `store`.
- **Symptom:** During a rebuild of `store.db` it reported none, and returned before their refetch.
- **Cause:** The adoption of unrecorded files deleted corrupt ones silently.
- **Fix:** `Store.Verify` waits for the rebuild, and counts what an adoption deletes meanwhile.
- **Test:** `TestVerifyCountsACorruptFileWithoutARecord` in `internal/storage/store`
