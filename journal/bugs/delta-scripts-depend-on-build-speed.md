# The set-ups of delta scripts depended on the speed of the builds

- **Found by:** runs at a load average of 200. The model tester `flakes` confirmed the cause.
- **Showed as:** exit code 2 of `delta-scratch-files-fail-upgrade.py` (no delta in the publish) and `delta-late-generation-reuses-numbers.py` (`builds ended: not true after 90 s`).
- **Cause:** Delta workers have a low priority, so they missed the default `--delta-timeout` and fixed waits. Stopping the workers for 65 s and 160 s gave the same two failures. Four scripts also needed builds that outlast other steps.
- **Fix:** A publish of `lib/delta.py` waits for its deltas. `pause_workers` keeps builds pending, and `wait_for_builds` waits for their end. The second script therefore needs 4 packages instead of 16. No assertion of a promise changed.
- **Test:** Both scripts pass with the stopped workers. The four scripts that use `pause_workers` exit 1 with 0.2.0.
