# The recovery from a theft, on a restored origin, accepted a changed package

- **Found by:** the model tester `recovery`.
- **Symptom:** After a restore of the three key files and `rotate-key --offline --stolen`, `publish` accepted new bytes for a published package, or an older `Date`.
- **Cause:** Both checks used only the entries that the origin's own catalog had built, and not the archive's `published-entries`.
- **Fix:** They use both records. The digest of a release file now includes its time, so that a thief cannot block the recovery by giving the genuine file a later one.
- **Test:** `e2e/scenarios/recovery/restored-origin-refuses-changed-package.py` (also `--older-date`), `TestPublishedEntriesExcludeReleaseFileWithForgedDate`
