# Lists stayed ahead after the swarm became unreachable

- **Found by:** the model tester `client`.
- **Symptom:** Updates succeeded, and upgrades got 404 until the mirror caught up.
- **Cause:** apt ignores an earlier release file, and nothing replaced the later one.
- **Fix:** The hook before an update [returns to the mirror's](../lists-ahead-of-the-mirror.md); see also `apt/ahead-lists-return-only-when-needed.py`.
- **Cost:** [The measurements](../lists-ahead-of-the-mirror.md#cost).
- **Test:** `e2e/scenarios/apt/upgrade-survives-partition-from-content-servers.py`
