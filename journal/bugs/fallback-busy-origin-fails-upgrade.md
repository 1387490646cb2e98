# A briefly busy origin failed an upgrade

- **Found by:** the model tester `fallback`.
- **Symptom:** apt got the lagging mirror's 404 and did not retry.
- **Cause:** Every failure of the origin was reported as the mirror's permanent one.
- **Fix:** The method repeats the request after a 503, for up to 31 s. The first fix reported every transient failure of the origin to apt. The model tester `review2` showed that apt then skipped its own fall-back from by-hash paths, and exited 0 with old lists; the `recheck-*` scripts cover that.
- **Test:** `e2e/scenarios/apt/upgrade-survives-busy-origin.py`
