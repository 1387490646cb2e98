# A stored retired package got 503 without servers

- **Found by:** the model tester `snapshot`.
- **Symptom:** With a name that tells no architecture, the gateway answered 503 after 20 s. Release 0.2 answered 200.
- **Cause:** [A retired path may be live in another section](aging-moved-file-served-with-older-bytes.md), and the peer began to load the sections only at that request.
- **Fix:** The peer follows all sections from the time that it downloads such a package. Answering from the store without them would bring back the wrong answer, so a package that was stored in another way (by 0.2, the apt method, a prefetch or an import) still gets 503 until the sections can be loaded. **Cost:** such a peer keeps the index of every architecture.
- **Test:** `e2e/scenarios/store/stored-retired-package-is-served.py`
