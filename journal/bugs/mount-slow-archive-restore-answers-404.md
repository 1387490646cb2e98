# The origin answered 404 during a restore from a slow archive

- **Found by:** the model tester `mount`.
- **Symptom:** A live package with a corrupt stored copy got 404 when the archive took over 10 s to open it.
- **Cause:** The restore took the abandoned access for the archive's answer that it lacks the file.
- **Fix:** Such a pass still tries the other sources, but records only deltas as unrestorable.
- **Cost:** While the archive hangs, a file that no source has gets 503.
- **Test:** `e2e/scenarios/recovery/slow-archive-restore-sends-no-404.py`.
