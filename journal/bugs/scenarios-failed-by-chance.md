# Scenarios failed by chance

- **Found by:** repeated runs at a load of 100 to 200 on 32 cores, and reading.
- **Cost:** None in the product.

| Where | Cause | Evidence | Fix |
|---|---|---|---|
| `lib/clock.py`, in every script that steps a clock | It overwrote the first 20 bytes of the vDSO's `clock_gettime`. A thread that had stopped there resumed in the middle of the new code. | 3 of 40 busy Go programs crashed. | It redirects the Go runtime's pointer instead: 0 of 120. A first attempt repeated the stop until no thread was inside the vDSO, and 2 of 150 still crashed, probably because a signal frame hides the program counter. |
| Every script that pauses a daemon | SIGSTOP takes effect only when one chosen thread dequeues it. The others keep answering until then. | An expected failure passed, and a pause of 11 s once did not count as one of 10 s. Neither was traced. | `pause_process` waits for the stop. |
| `exporting-mirror-does-not-wait-for-desktop` | The desktop's uplink is full until the export ends, so the byte limit was a limit of 4.8 s for storing and exporting 120 MB. | The bytes grew with the duration. | A fifth of the sizes and rates: the same 4.8 s for 24 MB. |
| `truncated-import-is-not-acknowledged` | It had to pause the trackers in the milliseconds between an import and its commit. | Reading | A missed pause is repeated with the next version. |
| `one-slow-response-does-not-select-rebuild --throttled`, `machine-prefers-nearby-serve` | These expected failures pass if the host slows the rebuild or the upstream. | 2 of 4 and 1 of 4 runs passed. | They are intermittent failures. So is `pipelined-retired-packages-are-served`, which depends on a race too. |
| `upgrade-survives-loss-of-swarm-after-update` | This expected failure passes if a late probe leaves apt with the mirror's lists. | Reading | The set-up repeats the update until the lists are ahead. |
| `sequential-client-meets-speed-floor`, `route-change-does-not-delay-stored-package --whole-command` | Timers take 5.3 of 6 s and 0.8 of 1 s, so a short stall exceeds the limit. | 5.3 to 5.7 s and 0.8 to 1.0 s in 6 runs each | An attempt is repeated after a measured stall. |
| `lib/stalls.py` | Its threads are pinned to each processor, and held the script's interpreter lock while they waited for one. That delayed the script's client and mirror. | With the monitor, the sequential client took 5.7 to 9.2 s. | The monitor is a separate process: 5.4 to 5.7 s. |
| `reverted-clocks-never-corrupt-files` | The publish must start within 4.7 s of a given time, and the set-up before it had only 5 s. | One run in 9 was 9 s late. The dry run probably waited for peers again. | The set-up has 20 s. |
| `large-installation-fits-on-disk`, `replica-counts-over-slow-uplink` | The set-up's publish of 1,040 or 25,000 files exceeded 25 or 90 s. | One run each, at a load of 350 | Such a publish may take 600 s. |
| `outage-query-asks-other-sources`, `stale-peer-refuses-withdrawn-file` | They repeated an attempt after a stall only if the peer had logged a timeout. 4020b43a removed that message, so they never did. | Reading | The attempt must instead have lasted as long as that timeout, 0.7 s. |
