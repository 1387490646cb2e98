# A restart at another mirror counted as a stall

- **Found by:** the model tester `trickle`.
- **Symptom:** The gateway answered 503 while a file without a piece hash list arrived at 80 kB/s.
- **Cause:** The restart reset the progress count, which the gateway compares with its value at the request's start.
- **Fix:** The count includes the earlier transfers of the same fetch.
- **Test:** `TestUnverifiedProgressGrowsAcrossARestart`.
