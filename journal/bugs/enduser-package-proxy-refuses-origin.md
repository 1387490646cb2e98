# apt's proxy refused the request to the origin

- **Found by:** the model tester `enduser`.
- **Symptom:** With apt-cacher-ng, a lagging mirror and a stopped peer, an upgrade failed with 404.
- **Cause:** The proxy answers 403 for `.pkgswarm/objects/`.
- **Fix:** After a 403, the method requests the archive path at the origin.
- **Cost:** One more request after a 403.
- **Open:** A proxy that allows only the mirror's host (`--host-filter`). No fix was tried: it needs a request to the origin in each update.
- **Test:** `e2e/scenarios/enduser-package-proxy-refuses-origin.py`.
