# With a Dl-Limit, one transient failure failed `apt update`

- **Found by:** the model tester `aptclient`.
- **Symptom:** After one 503 for any repository's `InRelease`, apt exited 100, and a server received the request for the retry timer.
  The fix of `failover-second-repository-stalls-apt` introduced that.
- **Cause:** With a `Dl-Limit`, `pkgAcquire::GetConfig` marks the method as single-instance, and the capabilities of the first worker
  undo that. The first requests thus share one process, and later ones go to one for each host. The timer request reached another process
  than the one that had made it.
- **Fix:** The method requests no timer if its scheme has a `Dl-Limit`, unless `Acquire::Queue-Mode` is `access`.
  `lowspace-download-limit-stalls-apt` narrows that rule.
- **Still open:** With a limit, apt 2.6 deadlocks if a dead mirror's host has a second repository, as it did before this fix.
  `failover-second-repository-stalls-apt.py --download-limit` is an expected failure. A timer that any process answers was considered and not
  built: added to a queue that has only delayed retries, it would cause the deadlock itself.
- **Test:** `e2e/scenarios/apt/retry-works-under-download-limit.py`.
