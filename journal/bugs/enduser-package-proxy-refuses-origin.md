# apt's proxy refused the request to the origin

- **Found by:** the model tester `enduser`.
- **Symptom:** With apt-cacher-ng, a lagging mirror and a stopped peer, an upgrade failed with 404.
- **Cause:** The proxy answers 403 for `.pkgswarm/objects/`.
- **Fix:** After a 403, the method requests the archive path at the origin.
- **Cost:** One more request after a 403.
- **Open:** A proxy that allows only the mirror's host (`--host-filter`).
- **Failed attempt:** Behind a proxy, the method requested the release file from the origin in each update, and followed the mirror after a 403.
  `--host-filter` passed, but `TestAptBehavesAsWithoutPkgswarm/fixed_proxy` failed: every proxied machine sent the origin a request that stock apt does not send,
  and would wait 0.8 s for a silent origin. It was undone. After the update, only bypassing apt's proxy would help, which breaks A1.
- **Test:** `e2e/scenarios/apt/upgrade-works-with-package-only-proxy.py`.
