# A slow session with the origin prevented the fallback to HTTP

- **Found by:** the model tester `stall`, from the logs of a run with 1,000 peers.
- **Symptom:** Three peers logged `no_source` for a file that only the origin had. With one peer, and another TCP transfer on the origin's link of 10 Mbit/s, 1.1 of 5 MB arrived in 70 s.
- **Cause:** The origin's session yields to any queueing delay, down to 8 KiB/s. Each of its pieces postponed HTTP by 45 s.
- **Fix:** Below 32 KiB/s for 10 s, the fallback uses HTTP too. A file with other downloaders waits 45 s, so that a publish storm stays in the sessions.
- **Cost:** An overloaded origin gets more HTTP requests. This was not measured with 1,000 real peers.
- **Test:** `e2e/scenarios/stall-paced-origin-session-blocks-fallback.py`, `TestSlowOriginSessionFallsBackToHTTP`.
