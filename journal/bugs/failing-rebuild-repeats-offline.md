# A failing rebuild repeated forever on an offline machine

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** With stored deltas, a damaged base and no network, apt never ended. Without the deltas it failed in 1 s.
- **Cause:** The rebuild's progress passed the first check of the sources, so the next check reported an interrupted download. That restarted the method's outage timer, and the repeated request started the same rebuild.
- **Fix:** A download counts as interrupted only if an earlier check found a source.
- **Test:** `e2e/scenarios/plain/failing-rebuild-ends-offline.py`.
