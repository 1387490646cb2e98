# A suite without a `Date` was published, and apt ignored it

- **Found by:** the model tester `calendar`.
- **Symptom:** After a dated suite, `publish --keyring` acknowledged an undated one. apt 2.6 kept its earlier lists.
- **Cause:** The check of the order skipped a missing or malformed `Date`, which apt takes for the oldest.
- **Fix:** It counts as the oldest, so `publish` refuses it after a valid one. An archive that never had a `Date` is unaffected.
- **Test:** `e2e/scenarios/publish/undated-suite-is-reported.py`.
