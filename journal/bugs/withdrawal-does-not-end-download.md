# A replica kept requesting a withdrawn file

- **Found by:** the fault schedules, as a note of their checker.
- **Symptom:** A peer that stores every file requested it from a mirror after the withdrawal. If no source had it, the switch did not end within 27 s.
- **Cause:** A download noticed the withdrawal only when it stored a piece.
- **Fix:** `content.Fetcher` cancels the download when the store reports the withdrawal.
- **Cost:** One goroutine for each running download.
- **Test:** `e2e/scenarios/withdrawal/withdrawal-ends-download-of-replica.py`.
