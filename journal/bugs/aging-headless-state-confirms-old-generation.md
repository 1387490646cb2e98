# A state without a head confirmed an old generation

- **Found by:** the model tester `aging`.
- **Symptom:** A peer served the `Release` of generation 1 while the swarm was on 6, because the origin's state had no head.
- **Cause:** `HasHeadOf` matched two states without a head. The peer had one after the key rotation, while its catalog kept the old generation.
- **Fix:** A state without a head matches none.
- **Test:** `e2e/scenarios/recovery/headless-state-confirms-no-old-generation.py`
