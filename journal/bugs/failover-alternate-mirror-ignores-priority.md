# Hedged requests ignored the priorities of a mirror list

- **Found by:** the model tester `failover`.
- **Symptom:** While the origin was paused, a package came from a mirror that stock apt never asks.
- **Cause:** e78aae5 used the order of the list's lines, without their tags.
- **Fix:** The hedged requests are removed. Only apt selects mirrors.
- **Cost:** A [hung origin delays the next mirror](mirrorlist-hung-origin-delays-failover.md) again.
- **Test:** `e2e/scenarios/apt/alternate-mirror-follows-priority.py`.
