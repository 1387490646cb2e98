# A session stays silent after an outage (open)

- **Found by:** the fault schedules.
- **Symptom:** Up to 37 s after the faults ended, a peer uploaded 2 kB/s instead of 375.
- **Cause:** Probably TCP's retransmission backoff: neither peer logged the end of their session.
- **Fix:** None yet. `TCP_USER_TIMEOUT` on sessions is the candidate.
- **Test:** `pkgswarm-bench faults --peers 12 --seed 40050 --schedules 1`.
