# The archive's record omitted the packages that 0.2.0 had published

- **Found by:** the model tester `recovery`.
- **Symptom:** After an upgrade, a publish, a restore of the three key files and `rotate-key --offline --stolen`, the retired packages of 0.2.0 got 404 and left the exports.
- **Cause:** `published-entries` started with only the live entries.
- **Fix:** A new file also gets the retired entries that the catalog has built. The recovery trusts the same entries on an origin that keeps its disk.
- **Limits:** An existing file does not get the retired entries of a downgrade, which stay part of [the known issue](snapshot-theft-with-restore-ends-retired-files.md).
- **Test:** `e2e/scenarios/recovery/record-includes-packages-of-old-release.py`
