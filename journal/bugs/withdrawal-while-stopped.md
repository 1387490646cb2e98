# A stopped peer misses a withdrawal

- **Found by:** the model tester `client`.
- **Symptom:** apt installed a package that was withdrawn after the peer had stopped.
- **Cause:** Only the peer receives and verifies the signed state. A withdrawal changes no signed list, and a static mirror keeps the package.
- **Failed attempt:** In 2fa412b, the hook that precedes dpkg asked the origin and two mirrors for up to 0.8 s if the peer failed its health check.
  That refused the plain case. But it [bypassed a proxy](retries-hook-skips-own-mirror.md) set with `apt-get -o` (A1), ignored `CaInfo` and
  `auth.conf`, contacted servers on `apt remove`, and [trusted a starting peer](retries-hook-trusts-starting-peer.md), so it was undone.
- **Fix:** The hook gets apt's effective configuration through version 2 of the hook protocol. Unless the peer gives a signed, current answer,
  it requests the signed state from the origin and apt's own mirrors through apt's stock methods. The method does so for files outside apt's cache, and [with `--download-only`](hook-query-misses-withdrawal.md).
  `hook-query-uses-apt-settings.py` covers `CaInfo`, `auth.conf` and `apt remove`.
- **Cost:** An installation waits 1 s more for a hung peer. With a stopped or hung peer it waits up to 0.8 s for a silent origin, or 4 s if the
  mirrors are silent too; with an isolated peer, up to 1.5 s. The origin sees one request for each such installation.
- **Open:** [Some gaps](hook-query-misses-withdrawal.md) remain.
- **Test:** `e2e/scenarios/withdrawal/withdrawal-reaches-stopped-peer.py`.
