# A hung origin delays apt's next mirror by 60 s for each file

- **Found by:** the model tester `mirrorlist`.
- **Symptom:** With a full peer and a first mirror that lacked three packages, the download took 183 s instead of 1.4 s.
- **Cause:** apt got the first mirror's 404 only after the request to the origin had timed out.
- **Fix:** The same as for [a remote list](failover-hung-origin-blocks-remote-list.md).
- **Failed attempt:** e78aae5 also asked the list's other mirrors if the origin sent nothing for 1 s. That
  [doubled downloads](failover-origin-pause-doubles-download.md), [ignored priorities](failover-alternate-mirror-ignores-priority.md)
  and [missed remote lists](failover-hung-origin-blocks-remote-list.md), so it was removed.
- **Rejected:** A short timeout, or skipping the origin after one timeout, can fail an upgrade if every mirror lags and the origin is slow or recovers.
- **Test:** `e2e/scenarios/apt/hung-origin-does-not-block-remote-list.py --local`.
