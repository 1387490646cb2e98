# A resumed scrub counted as a whole one, however old its cursor was

- **Found by:** the model tester `scrub`.
- **Symptom:** After a power loss or a kill and two days off, the overdue scrub skipped a corrupt file below the cursor.
- **Cause:** A resumed pass saved its end as the time at which all files were verified.
- **Fix:** The cursor holds the start time of its pass. The saved time is that start plus the running time of the last process, so a stop or a suspension counts toward the next pass. A lost reset of the cursor then only repeats work.
- **Cost:** 8 bytes in `scrub-cursor`. A whole pass follows one that was interrupted for a day.
- **Test:** `e2e/scenarios/store/scrub-with-stale-cursor-checks-all-files.py`, also with `--interrupt`.
