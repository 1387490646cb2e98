# The periodic refresh wrote the current head into an earlier snapshot

- **Found by:** the model tester `backup`.
- **Symptom:** After the archive's symlink was switched back, mirrors announced packages that they lacked.
- **Cause:** The loop of 9738e0d repeated the whole export for any archive with an earlier roster.
- **Fix:** A refresh changes only the roster of an archive whose head is below one that this process has exported.
- **Test:** `e2e/scenarios/recovery/refresh-does-not-advance-restored-archive.py`.
