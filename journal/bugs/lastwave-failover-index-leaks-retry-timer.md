# Under a `Dl-Limit`, an index that fails over to another scheme sends the retry timer to a server

- **Found by:** the model tester `lastwave`. Release 0.2.0 has no timer, and passes.
- **Symptom:** A list's https mirror lacks an index, and its http mirror answers 503 once. Both apts exit 100.
- **Cause:** The method assumes that an index with a hash reaches the process for its host. As the first request of its scheme, it reaches the shared one.
- **Tried:** Without any timer under a `Dl-Limit` this script passes, but [apt 2.6 hangs](lowspace-download-limit-stalls-apt.md) on 5 of 8 machines in another case. A hang is worse than a failure that a repetition ends, so the timer stays.
- **Test:** `e2e/scenarios/apt/retry-timer-reaches-no-server.py`, an expected failure.
