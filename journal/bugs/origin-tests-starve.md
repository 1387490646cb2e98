# Tests of the origin timed out beside the other packages

- **Found by:** a full test run.
- **Symptom:** In `TestRotationThatMissedAnEpochSucceedsWhenItIsRepeated`, the handshakes with all three trackers timed out together.
- **Cause:** Probably starvation: the test logged nothing for 10 s, while up to 32 packages, among them the end-to-end tests, ran under
  the race detector on a contended virtual machine.
- **Fix:** CI runs six packages at a time, and the end-to-end tests afterward. No test changed.
