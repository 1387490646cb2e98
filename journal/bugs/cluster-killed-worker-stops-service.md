# The OOM kill of a delta worker stopped its service

- **Found by:** the model tester `cluster`, by reading the units. It was not reproduced, because no memory cgroup was available.
- **Cause:** Workers make themselves the OOM killer's first choice, but systemd's `DefaultOOMPolicy=stop` then stops the whole unit. A publish in progress would fail.
- **Fix:** `OOMPolicy=continue`. A killed daemon still restarts through `Restart=on-failure`.
- **Test:** `TestServicesContinueAfterAWorkerRunsOutOfMemory`, which checks only the setting.
