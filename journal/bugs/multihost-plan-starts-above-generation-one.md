# The multi-host plan test failed after the number clock

- **Found by:** the full CI.
- **Symptom:** The first publish was acknowledged as generation 5,606, which the harness reports as invalid.
- **Cause:** The harness copies the output of `init` to the origin's host. A copy counts as a backup, so its numbers start at the clock.
- **Fix:** The harness marks its copy as a new swarm. A plan that restarts a majority of the trackers between two publishes still reports invalid head delays.
- **Test:** `TestRunResumesAfterARestartAndReportsOnlyTheLostFiles` with `-plan`, unchanged
