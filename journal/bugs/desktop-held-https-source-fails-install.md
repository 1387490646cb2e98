# A held machine with an https source could not install its packages

- **Found by:** the model tester `desktop`.
- **Symptom:** With `--sharing=off`, an http origin and a mirror that had deleted the held version, apt failed with 404.
- **Cause:** A peer that does not upload never opened a session with the origin, and the https source excluded the origin's HTTP interface.
- **Fix:** After that exclusion the download uses the origin's encrypted session (`RequireOriginSession`). The dialer refuses the session with `sharing = "lan"`, also while uploads are paused.
- **Cost:** Such a peer takes from the origin a file that no https mirror in the roster has, where apt used its own mirror before. If the origin drops packets, the 404 comes about 3 s later.
- **Remains open:** With `sharing = "lan"` (`--lan`), and while the peer is stopped or full, there is no session, and the only remaining request would be in clear text, which A7 forbids. N1 forbids the LAN-only peer's session. An origin with an https URL avoids this.
- **Test:** `e2e/scenarios/apt/held-https-source-installs.py` (also `--without-indexes`).
