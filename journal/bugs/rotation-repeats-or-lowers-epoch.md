# A rotation from an old backup repeated or lowered the epoch

- **Found by:** the model tester `operator`.
- **Symptom:** `--stolen` used numbers twice. A plain `--offline` rotation erased the trackers' head, and every publish failed.
- **Cause:** The epoch came only from the state directory, and the origin released the certificate without comparing it with the swarm's.
- **Fix:** A new epoch is at least the number of days since 2026. A finer unit would exhaust the format's 9.2 million epochs, or pass 2^53 in JSON piece numbers; within one day the clock bound of the reservations separates the numbers. Before the release, the origin refuses a certificate whose epoch is lower than the swarm's, or equal after `--stolen`, and records the swarm's for the repeated command.
- **Test:** `e2e/scenarios/recovery/stolen-rotation-never-repeats-epoch.py`, `e2e/scenarios/recovery/offline-rotation-never-lowers-epoch.py`, `TestRotationThatMissedAnEpochSucceedsWhenItIsRepeated`, `TestWrongClockNeitherLowersNorExhaustsTheEpoch`.
