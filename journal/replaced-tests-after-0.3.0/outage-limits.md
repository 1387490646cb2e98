# Tests that changed with the fixes of overload at the peer

| Test | Change | Why |
|---|---|---|
| `delta/mass-upgrade-meets-speed-floor.py`, an intermittent failure | It is now `mass-upgrade-does-not-queue-at-tracker.py`, with the same workload. It asserts the trackers' unread bytes: 0 with the fix, 52 kB without. `--speed-floor` adds the former check. | The fixed wait is 6% below its limit, which a loaded host can exceed. |
| `transfer/start-in-large-swarm-queries-few-mirrors.py`, an intermittent failure | One of up to four restarts must ask only the sample. | A stall of 0.5 s rightly leads to every mirror. Without the fix, each restart asks all 12. |
| `transfer/silent-tracker-does-not-delay-download.py`, an expected failure | It pauses all trackers, and waits until they have stopped. One of up to five new clusters must meet the same limit. | It once passed by chance. The fixed wait is 0.5 s against a limit of 1.1 s; without the fix, each attempt takes 6 s. |
| `TestStormKeepsItsServerBytesWhenAllTrackersRestart` | It also has a minute of downtime, and forbids failures and bans. Two tests are new beside it. | It passed with three rules removed. Now `trackerrestart_test.go` fails without the deferral of leases, the retry time, the early reconnection, or the sample of the neighbors. |
| `TestTrackerRestartBesideFastMirrorsKeepsServerBytes`, an expected failure | It requires its limit. | Fixed. |
| `delta/one-slow-response-does-not-select-rebuild.py --throttled`, a marked failure | It has no marker. A late upgrade passes if under half of its bytes were rebuilt: 7 to 19% are with the fix, and 98% without. The new variant `--long` has the marker. | The time's margin is 1.4 s. |
| The control of `transfer/unknown-path-does-not-wait-for-blocked-origin.py` | **Looser:** it has no firewall. Its former case with `--package` is the variant `--isolated-origin`, with a marker and a known issue. | That control failed every time since an origin without a tracker majority no longer denies a file, which the design requires. |
| `delta/prefetch-wait-is-limited.py --other-base` | Its peer starts after the last publish. With the right base, that peer waits and the case fails, so it is as strict. | On a loaded host, the peer first prefetched the version from which the delta leads, and then rightly waited. |
