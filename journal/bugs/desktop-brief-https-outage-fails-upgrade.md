# A 2 s outage of an https mirror gave apt lists ahead of it

- **Found by:** the model tester `desktop`.
- **Symptom:** With an http origin, no TLS source had the new packages, and the upgrade failed where stock apt succeeded.
- **Cause:** The [previous fix](lastcheck-https-mirror-outage-fails-update.md) repeated the request once, and apt does so three times.
- **Fix:** The method [repeats the request](mirrorlist-https-retries-stall-apt.md) `Acquire::Retries` times before it asks the peer.
- **Cost:** While such a mirror is down, the update through the peer starts after 7 s instead of 1 s.
- **Test:** `e2e/scenarios/apt/upgrade-survives-brief-https-outage.py`.
