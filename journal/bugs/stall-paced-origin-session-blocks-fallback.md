# A slow session with the origin prevented the fallback to HTTP

- **Found by:** the model tester `stall`, from the logs of a run with 1,000 peers.
- **Symptom:** Three peers logged `no_source` for a file that only the origin had. With one peer, and another TCP transfer on the origin's link of 10 Mbit/s, 1.1 of 5 MB arrived in 70 s.
- **Cause:** The origin's session yields to any queueing delay, down to 8 KiB/s. Each of its pieces postponed HTTP by 45 s.
- **Failed attempt:** A fallback to HTTP after 10 s below 32 KiB/s was reverted, because it [starved popular files](trickle-http-fallback-starves-popular-files.md). A peer cannot distinguish a paced origin from a saturated one.
- **Fix:** The origin is the one that knows, and it has no reason to yield like a desktop. Its pacer now stays at 96 KiB/s or more, and TCP competes for that. The package arrives in 22 s.
- **Test:** `e2e/scenarios/transfer/paced-origin-session-allows-fallback.py`.
