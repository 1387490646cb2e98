# A retired path that is no package gets 404

- **Found by:** the model tester `client`.
- **Symptom:** The origin served a removed installer image, and the peer did not.
- **Cause:** A peer serves retired entries only at package and by-hash paths, as documented.
- **Fix:** None, because no promise is broken. Other paths are mutable, so a retired one would mix two generations. The
  mirror answers 404 too.
- **Cost:** None.
- **Test:** `e2e/scenarios/client-ja20-retired-installer-404.py`.
