# A suite without `InRelease` waited 100 s for a replica

- **Found by:** the model tester `aptuser`.
- **Symptom:** `apt update` took 102 s.
- **Cause:** The mirror's ordinary 404 for `InRelease` counted as a failure of the mirror, after which the method waits for the swarm.
- **Fix:** A 404 for a release file goes to apt.
- **Test:** `e2e/scenarios/apt/detached-release-does-not-wait-for-export.py`
