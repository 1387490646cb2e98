# A session stayed silent after an outage

- **Found by:** the fault schedules of seeds 40021 and 40050.
- **Symptom:** Up to 37 s after the faults ended, a peer uploaded 2 kB/s instead of 375, or needed over 5 s for a generation switch.
- **Cause:** TCP's retransmission backoff kept an idle session silent for about as long as the outage, and no second session to that peer was opened. The script reproduces that on 4d16dda with a wait of 21 s.
- **Fix:** A session ends when its data stays unacknowledged for 15 s.
- **Cost:** A session does not survive an outage of over 15 s during which it has data to send.
- **Test:** `e2e/scenarios/network/session-recovers-after-outage.py`. `pkgswarm-bench faults --peers 12 --schedules 1 --seed SEED` passed once for each seed, with its limits.
