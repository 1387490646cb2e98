# The fallback to the origin was slow

- **Found by:** the model tester `transfer`.
- **Symptom:** Firewalled peers got a fraction of an idle origin's rate.
- **Cause:** The origin's resent pieces counted as progress of the swarm, which ended the fallback.
- **Fix:** They no longer count. The origin then sends more copies.
- **Test:** `e2e/scenarios/transfer/fallback-to-origin-is-fast.py`.
