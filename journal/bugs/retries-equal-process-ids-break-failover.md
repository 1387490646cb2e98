# Equal process IDs broke the failover in containers

- **Found by:** the model tester `retries`.
- **Symptom:** With a mirror list, apt failed in one of two containers on one network namespace. 6bd1ef6 caused it.
- **Cause:** The methods' abstract sockets were named by process ID alone, and a mirror whose socket had another owner counted as untried.
- **Fix:** The address includes the PID namespace. Without `/proc`, or after a socket error, the method assumes no next mirror.
- **Test:** `e2e/scenarios/apt/failover-works-with-equal-process-ids.py`, also with `--download`.
