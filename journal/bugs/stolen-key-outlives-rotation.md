# A stolen key outlived its rotation

- **Found by:** the model tester `operator`.
- **Symptom:** A peer that the thief had moved to other servers served the forged release file for good.
- **Cause:** Peers asked only the servers of the newest roster.
- **Fix:** While those differ from the servers of `swarm.toml`, a peer asks the latter at its start and every 20 poll intervals.
- **Test:** `e2e/scenarios/recovery/rotation-revokes-stolen-key.py`.
