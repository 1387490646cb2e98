# The loss of `peer.json` ended the protection of the generation last served

- **Found by:** a model's comparison of the documented exceptions with the promises.
- **Symptom:** After the loss of `peer.json` and its backup, `clean` deleted a retired package that apt's lists named (S2, S12).
- **Cause:** Only these two files recorded the generation last served.
- **Fix:** `apt-overrides.json` has a copy, which the peer restores as it does the hold. It ignores a number above the generations of both the catalog and the signed state.
- **Cost:** One background write for each generation that the peer serves.
- **Open:** The loss of all three files. The alternative that needs no record protects every retired file until the next `InRelease`. It was not implemented: a replica may never serve one, and would stop advancing for good once its store is full.
- **Test:** `e2e/scenarios/store/lost-local-state-protects-served-file.py`; `--lose-overrides` is an expected failure.
