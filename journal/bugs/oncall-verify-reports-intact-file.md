# `verify` counted an intact file as corrupt

- **Found by:** the model tester `oncall`.
- **Symptom:** After `withdraw --undo`, `verify` on an undamaged replica reported a corrupt file.
- **Cause:** It counted each stored file that the export lacked, also while the refresh that adds it was still downloading others.
- **Fix:** A missing path counts only in an export that is reported as complete, or [if the last update exported it](dates-verify-hides-deleted-export-file.md). `verify` adds it to the export in both cases.
- **Test:** `e2e/scenarios/export/verify-passes-intact-file.py`.
