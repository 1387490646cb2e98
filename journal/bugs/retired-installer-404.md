# A retired path that is no package gets 404

- **Found by:** the model tester `client`.
- **Symptom:** The origin served a removed installer image, and the peer did not.
- **Cause:** A peer serves retired entries only at package and by-hash paths, as documented.
- **Fix:** None, because no promise is broken. Other paths are mutable, so a retired one would mix two generations. The
  mirror answers 404 too.
- **Failed attempt:** The peer got the origin's rule, and answered every retired path outside `dists/`. The script passed. But after a
  publish that changed `images/SHA256SUMS` and removed `images/SHA256SUMS.sign`, the peer served the new file beside the old signature,
  which breaks B4. The index does not say which names are versioned. The opposite change, a 404 from the origin, would narrow C8.
- **Cost:** None.
- **Test:** `e2e/scenarios/store/retired-installer-is-served.py`.
