# A restored `serve` published its backup's release over a later one

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With a lost index and an upstream that did not deliver the suite, machines went back to an earlier `InRelease`.
- **Cause:** A recorded release was always allowed an older `Date`, which disabled the comparison with the sections that machines still have.
- **Fix:** For an hour after the index is found lost, a record gets no such exception, and suites with new releases advance together.
- **Cost:** If the upstream does not deliver one such suite, the others wait up to that hour, after which the record is published.
- **Test:** `e2e/scenarios/serve/restored-serve-publishes-no-older-release.py`
