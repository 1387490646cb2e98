# A rollout change made the peer serve an old release file

- **Found by:** the model tester `history`.
- **Symptom:** `apt update` exited 0 with old lists.
- **Cause:** Outside the rollout the switcher has no target, so the wait for the switch succeeded.
- **Fix:** The peer compares its generation with the confirmed one after the wait.
- **Cost:** None.
- **Test:** `e2e/scenarios/apt/release-is-current-after-rollout-change.py`.
