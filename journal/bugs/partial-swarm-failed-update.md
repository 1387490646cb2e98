# A partial selection failed every update behind a lagging mirror

- **Found by:** the model tester `client`.
- **Symptom:** With a `deb-src` line, `apt update` exited 100. On hold it did so once the mirror advanced (`serve/held-partial-swarm-skips-absent-index.py`).
- **Cause:** Nothing asked whether the generation has every selected index.
- **Fix:** The method asks the peer about each. On hold, apt skips an absent one with a warning.
- **Cost:** [The measurements](../lists-ahead-of-the-mirror.md#cost).
- **Test:** `e2e/scenarios/serve/partial-swarm-update-survives-lagging-mirror.py`
