# One pause of a distant mirror serialized the rest of an upgrade

- **Found by:** the model tester `desktop`.
- **Symptom:** After a 13 s pause of a mirror with a latency of 1.2 s, 150 small packages took 197 s instead of 26 s.
- **Cause:** The rule of 9d31f0b sustained itself. Serial requests kept the node below 32 KiB/s, and only a request of under 1 s ended it.
- **Fix:** The scheduler change of 9d31f0b is reverted.
- **Cost:** `retest-slow-downlink-starves-awaited-package` loses its partial fix.
- **Test:** `e2e/scenarios/transfer/upgrade-stays-parallel-after-mirror-pause.py`.
