# A restored default `serve` unpublished the suites that were not yet downloaded

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a restore from the keys, with machines that lack one architecture's section, the first complete suite replaced all others.
- **Cause:** With a lost index the catalog is empty, so no other suite seemed to be published.
- **Fix:** For an hour after the index is found lost, the suites only advance together.
- **Cost:** A suite that the upstream does not deliver delays the others for that hour.
- **Test:** `e2e/scenarios/serve/restored-default-serve-keeps-other-suite.py`
