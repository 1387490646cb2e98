# The first voter of a grown swarm voted on an empty disk

- **Found by:** the model tester `publish`.
- **Symptom:** In a swarm grown from one voter, that voter lost its disk and voted at once. With a restored origin, numbers were reused.
- **Cause:** `swarm.toml` lists it as the only voter, and an only voter has nobody to catch up from. The later roster did not end its voting.
- **Fix:** A catch-up made alone is valid only while the roster has one voter. A disk without votes then counts as empty again.
- **Test:** `e2e/scenarios/recovery/first-voter-catches-up-before-voting.py`, `TestVoterThatCaughtUpAloneCatchesUpAgainInALargerRoster`
