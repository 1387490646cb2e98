# apt 2.6 hangs if a failed mirror's host has a second repository

- **Found by:** the model tester `failover`.
- **Symptom:** The mirror refused connections. `apt-get update` still ran after 75 s, where stock apt ends after 7 s. apt 3 ends.
  With http, 0.2.0 hangs too. With one https suite it is a regression: 0 of 16 machines hung at 0415754, and 15 of 16 at 37f6da2.
- **Cause:** The peer's `InRelease` succeeds while apt delays the retry of the other repository's. apt inserts the indexes before
  the delayed item without starting them, and checks only the first item of the host's queue for an expired delay.
- **Fix:** None. It is a known issue.
- **Failed attempt:** The method withheld transient failures until 1 s after the peer's release file. The script passed with http and https.
  It still hung on 3 of 3 machines with a suite without `InRelease`, and with 0.7 s added to each start of the `gpgv` method, so the race remained.
- **Rejected:** `pkgswarm apt enable` could set `Acquire::Retries::Delay "false"`, and the method could add the delays. Every other method,
  including apt's own as a fallback, would then use up its retries at once, and fail in a brief outage.
- **Test:** `e2e/scenarios/failover-second-repository-stalls-apt.py`, an intermittent expected failure.
