# Tests that changed with the fixes of overload at the peer

| Test | Change | Why |
|---|---|---|
| `delta/mass-upgrade-meets-speed-floor.py`, an intermittent failure | It is now `mass-upgrade-does-not-queue-at-tracker.py`, with the same workload. It asserts the trackers' unread bytes: 0 with the fix, 52 kB without. `--speed-floor` adds the former check. | The fixed wait is 6% below its limit, which a loaded host can exceed. |
| `transfer/start-in-large-swarm-queries-few-mirrors.py`, an intermittent failure | One of up to four restarts must ask only the sample. | A stall of 0.5 s rightly leads to every mirror. Without the fix, each restart asks all 12. |
