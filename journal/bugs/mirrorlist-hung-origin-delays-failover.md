# A hung origin delayed apt's next mirror by 60 s for each file

- **Found by:** the model tester `mirrorlist`.
- **Symptom:** With a full peer and a first mirror that lacked three packages, the download took 183 s instead of 1.4 s.
- **Cause:** apt got the first mirror's 404 only after the request to the origin had timed out.
- **Fix:** If the origin is not sending after 1 s, the method also asks the list's other mirrors. apt gets the first copy with the expected hash.
  A short timeout for the origin would fail the upgrade if the origin is slow and every mirror lags.
- **Cost:** Up to two more stock methods for each such mirror. A file can be downloaded twice.
- **Open:** The delay remains for a remote or compressed list, for a mirror that is not http or https or needs a password from `auth.conf`,
  and after the first 8 other mirrors.
- **Test:** `e2e/scenarios/mirrorlist-hung-origin-delays-failover.py`.
