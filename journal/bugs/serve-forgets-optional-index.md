# `serve` never asked again for an optional index

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a restore, one 404 for `Translation-en` removed it from the swarm until the upstream's next release.
- **Cause:** A suite without an optional index counted as complete.
- **Fix:** Such an index is requested again with the other absent forms.
- **Cost:** A few requests for each index that the upstream never has, then one an hour.
- **Test:** `e2e/scenarios/serve/restored-serve-keeps-optional-index.py`
