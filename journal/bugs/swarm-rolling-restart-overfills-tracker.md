# A rolling restart could put 40% of the peers on one of five trackers

- **Found by:** the model tester `swarm`.
- **Symptom:** A rolling restart left 30 peers at 16/1/7/6/0. At 200,000 peers that is 80,000 on a tracker that is provisioned for 50,000 (computed).
- **Cause:** The manual had no pause between restarts. A peer also avoided its tracker although that was back, and one that was active at its time to return waited for a whole further period.
- **Fix:** The capacity guide requires 4 minutes: the reconnect window, the longest period of 3 minutes, and a retry. An active peer retries every 10 s.
  A peer for which no client waits first dials the tracker that closed its connection, so a restart of all trackers costs it one handshake instead of two.
- **Cost:** If that tracker's host is down by then, such a peer reconnects 0.75 to 3 s later.
- **Test:** `internal/transfer/trackerclient/restart_test.go`
