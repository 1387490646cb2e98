# `verify` reported the files of a failed `clean` as corrupt

- **Found by:** the model tester `outage`.
- **Symptom:** `clean` failed for lack of file descriptors, and `verify` then counted seven corrupt files.
- **Cause:** A deletion removes the files, syncs the directory, and then removes the records. `verify` took every record without a file for corruption.
- **Fix:** `verify` removes the record of an absent unprotected blob without counting it. That also covers a crash during a deletion.
- **Regression:** It [hid a retired file that another program deleted](store-verify-overlooks-deleted-retired-file.md), so the rule now also requires a deletion marker.
- **Test:** `e2e/scenarios/store/failed-clean-reports-no-corruption.py`.
