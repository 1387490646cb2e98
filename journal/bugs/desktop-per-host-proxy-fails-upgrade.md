# The request to the origin used the proxy of the mirror's host

- **Found by:** the model tester `desktop`.
- **Symptom:** With a per-host or auto-detected proxy, a lagging mirror and a full peer, the upgrade failed with 404.
- **Cause:** apt puts the host's proxy into the request's `Proxy` header. The method kept it when it replaced the URI, also in redirects.
- **Fix:** Each replacement selects the proxy for the new host: its own setting, or else the output of `Proxy-Auto-Detect`.
- **Cost:** The detection program runs once more for each such host in a method process.
- **Test:** `e2e/scenarios/apt/upgrade-works-with-per-host-proxy.py`.
