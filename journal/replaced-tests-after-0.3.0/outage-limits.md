# Tests that changed with the fixes of overload at the peer

| Test | Change | Why |
|---|---|---|
| `delta/mass-upgrade-meets-speed-floor.py`, an intermittent failure | It is now `mass-upgrade-does-not-queue-at-tracker.py`, with the same workload. It asserts the trackers' unread bytes: 0 with the fix, 52 kB without. `--speed-floor` adds the former check. | The fixed wait is 6% below its limit, which a loaded host can exceed. |
| `transfer/start-in-large-swarm-queries-few-mirrors.py`, an intermittent failure | One of up to four restarts must ask only the sample. | A stall of 0.5 s rightly leads to every mirror. Without the fix, each restart asks all 12. |
| `transfer/silent-tracker-does-not-delay-download.py`, an expected failure | It pauses all trackers, and waits until they have stopped. One of up to five new clusters must meet the same limit. | It once passed by chance. The fixed wait is 0.5 s against a limit of 1.1 s; without the fix, each attempt takes 6 s. |
| `TestStormKeepsItsServerBytesWhenAllTrackersRestart` | It also has a minute of downtime, and forbids failures and bans. Two tests are new beside it. | It passed with three rules removed. Now `trackerrestart_test.go` fails without the deferral of leases, the retry time, the early reconnection, or the sample of the neighbors. |
| `TestTrackerRestartBesideFastMirrorsKeepsServerBytes`, an expected failure | It requires its limit. | Fixed. |
