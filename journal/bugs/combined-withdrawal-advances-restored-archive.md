# A roster change wrote the current head into an earlier snapshot

- **Found by:** the model tester `combined`.
- **Symptom:** After the archive's symlink was switched back, `withdraw` made mirrors announce packages that they lacked.
- **Cause:** A roster change, and the restore pass after its collection, repeated the whole export.
- **Failed attempt:** Keeping the head only in the roster change missed the restore pass.
- **Fix:** No refresh advances a head that is below one that this process has exported.
- **Open:** A restarted origin takes that head for an interrupted export, and completes it (`--restart`, an expected failure).
- **Test:** `e2e/scenarios/combined-withdrawal-advances-restored-archive.py`.
