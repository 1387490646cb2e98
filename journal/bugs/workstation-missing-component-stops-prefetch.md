# A source without indexes stopped the prefetch

- **Found by:** the model tester `workstation`.
- **Symptom:** With a source whose suite has none of the named components, `--prefetch installed` stored nothing. apt only warns about such a source.
- **Cause:** The planner wrote the suite's release file, but recorded the suite only after it had written an index too. Linking the system's release file then failed with `EEXIST`.
- **Fix:** The suite is recorded once its release file is written.
- **Test:** `e2e/scenarios/apt/prefetch-survives-missing-component.py`.
