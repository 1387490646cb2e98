# A peer answered 404 for a package that it could not look up

- **Found by:** the model tester `aging`, and the model developer `origin` by reading.
- **Symptom:** An existing package got 404 while the retired list, or the index of a known newer generation, was unavailable.
- **Cause:** The peer logged the failure and answered from the entries that it had.
- **Fix:** An unknown package or by-hash path gets 404 only after every retired list is applied and the known generation is shown. Otherwise it gets 503, after which apt uses its mirror just as soon. **Cost:** a path that never existed also gets 503 in that state.
- **Test:** `e2e/scenarios/store/unknown-path-is-answered-without-index.py` (also `--pending`)
