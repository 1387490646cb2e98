# A roster change wrote the current head into an earlier snapshot

- **Found by:** the model tester `combined`.
- **Symptom:** After the archive's symlink was switched back, `withdraw` made mirrors announce packages that they lacked.
- **Cause:** A roster change, and the restore pass after its collection, repeated the whole export.
- **Failed attempt:** Keeping the head only in the roster change missed the restore pass.
- **Fix:** No refresh advances a head that is below one that this process has exported.
- **Second fix:** A restarted origin took that head for an interrupted export (`--restart`). Before its first export, it now advances a head only if the archive has the generation's Release files and every file that is no apt index. A stored record of the last export would not do: exports are not synced, so a power failure can lose one that the record has.
- **Cost:** Each such refresh opens every file until the first difference. If the archive has changed since an interrupted export, only the next publish completes that export.
- **Test:** `e2e/scenarios/recovery/withdrawal-does-not-advance-restored-archive.py`, `TestRestartedOriginAdvancesTheHeadOnlyOfAnArchiveWithTheCurrentFiles`. `--restart` forces a refresh with a second withdrawal, instead of waiting 40 s for one.
