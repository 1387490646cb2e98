# With a Dl-Limit, low space and a dead mirror, apt 2.6 hung with one repository

- **Found by:** the model tester `lowspace`.
- **Status:** Fixed. The fix of `aptclient-download-limit-breaks-retry` introduced it.
- **Symptom:** `apt-get update` did not end on 9 of 16 machines.
- **Cause:** A `Dl-Limit` disabled the retry timer in every method process, but only the first, shared process loses its timer requests.
  In the process for the host, one index awaited a delayed retry, apt added another form of a second index, and the queue deadlocked.
- **Fix:** A process uses timers once it has received an index with an expected SHA-256 hash.
- **Cost:** With a limit and a dead repository, apt 3 took 11 s instead of 7 s in four of the tester's eight setups.
- **Test:** `e2e/scenarios/apt/download-limit-does-not-stall-apt.py` and its variant.
