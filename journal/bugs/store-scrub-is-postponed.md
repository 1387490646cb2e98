# A suspended or often restarted machine postponed its scrub

- **Found by:** a lead from reading the code; the script reproduced three forms of it.
- **Symptom:** A corrupt file stayed in the store although the last scrub was two days old.
- **Cause:** The 24 hours were one timer, which stops during a suspension. A peer waited 30 s after each start, however overdue it was. The origin began every pass at the lowest hash, so restarts kept it from the highest ones; so did an error in one file.
- **Fix:** `internal/storage/scrub` serves both roles. It compares the saved time with the wall clock every 10 s, starts an overdue pass at once, saves its position after each file, and continues after an error.
- **Cost:** A file of 32 bytes, `scrub-cursor`, and one `stat` every 10 s. An overdue scrub no longer leaves the first 30 s to the switch.
- **Test:** `e2e/scenarios/store/scrub-is-not-postponed.py`, also with `--restart-peer` and `--restart-origin`. It cannot suspend the host, so it changes the saved time while the peer runs.
