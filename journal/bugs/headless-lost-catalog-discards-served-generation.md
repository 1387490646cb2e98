# The copy of the generation last served was ignored without a catalog

- **Found by:** the model tester `headless`.
- **Symptom:** After the loss of `peer.json`, its backup and `catalog.db`, `clean` deleted a package that apt's lists named (S2, S12).
- **Cause:** The copy in `apt-overrides.json` has no checksum, and was accepted only up to the catalog's generation, which was 0.
- **Fix:** The generation of the saved signed state is a second bound.
- **Cost:** One more verification of the signed state at a start without a catalog.
- **Open:** The loss of the signed state as well leaves no bound, and the copy is ignored. An unchecked number could prevent every switch.
- **Test:** `e2e/scenarios/store/lost-local-state-protects-served-file.py --lose-catalog`.
