# A pause of the origin doubled the download

- **Found by:** the model tester `failover`.
- **Symptom:** With a full peer, a lagging first mirror and a pause of 1.5 s, apt received 39 MB instead of 21 MB. `apt-get download` left temporary files.
- **Cause:** e78aae5 hedged every queued request to the origin at another mirror, and apt's method cannot cancel a request.
- **Fix:** The hedged requests are removed. Only apt selects mirrors.
- **Cost:** A [hung origin delays the next mirror](mirrorlist-hung-origin-delays-failover.md) again.
- **Test:** `e2e/scenarios/apt/origin-pause-does-not-double-download.py`.
