# A fork raised no alert at the origin

- **Found by:** the model tester `operator`.
- **Symptom:** After a joint restore, `conflicting_generation` stayed 0 at the origin, which went on publishing.
- **Cause:** Heads more than one generation apart were compared only by their next piece number, which the lost branch had raised further. A tracker kept a second head of one generation to itself.
- **Fix:** The restored branch takes its piece numbers from the clock, so a lost head of a higher generation has the lower ones, which is the existing sign of a fork. A tracker passes a conflicting head to the origin.
- **Test:** `e2e/scenarios/recovery/fork-raises-alert.py`; its `--empty-snapshot` variants still produce a fork
