# Tests that changed because they failed by chance

[The causes](../bugs/scenarios-failed-by-chance.md) are recorded apart.

| Test | Change | Strictness |
|---|---|---|
| `transfer/exporting-mirror-does-not-wait-for-desktop` | Sizes, rates and the byte limit are a fifth. | The same share and time. Without `bypassSlowPeers`, 3 of 3 runs fail, with 2.3 to 4.5 times the limit; the old form had 4.3. A slower uplink alone was rejected, because that mutant passed. |
| `transfer/sequential-client-meets-speed-floor`, `withdrawal/route-change-does-not-delay-stored-package --whole-command` | A failed attempt is repeated if the host stalled during it. | The same limits. |
| `delta/one-slow-response-does-not-select-rebuild --throttled`, `serve/machine-prefers-nearby-serve`, `store/pipelined-retired-packages-are-served` | Intermittent instead of expected failures. | The same checks, but a fix no longer forces the marker's removal. |
| `publish/truncated-import-is-not-acknowledged`, `apt/upgrade-survives-loss-of-swarm-after-update`, `store/lowered-limit-keeps-live-files`, and the scripts that pause a daemon or step a clock | Only the set-up changed. | The same. |
| `transfer/plain-file-resumes-at-another-mirror`, `withdrawal/http-request-after-withdrawal-is-refused` | A failed attempt is repeated after a measured stall, the first only if the file arrived in time. | The same limits. Each had failed once at a load of 300 to 400. |
| `delta/progress-advances-during-rebuild` | It needs an idle host. | The same limit. It failed at loads above 250, probably because the low-priority worker really made no progress for 6 s. |
| `network/site-cache-is-preferred`, `network/site-includes-only-members` | They need an idle host. | The same limits. They depend on waits of 0.15 to 0.4 s, and failed on a saturated host. |
| `publish_once` and `publish_archive` without a timeout | They wait 600 s instead of 90 or 25. | A timeout there was a failure of the set-up. `try_publish` keeps its 90 s. |

## Tests that 0.3.0 had loosened

[The earlier check](../replaced-tests-after-0.2.1.md) lists them.

| Test | Now |
|---|---|
| Four scripts that gained replicas | Each already had a form without replicas again. |
| Nine expected failures that became tests of weaker promises | Unchanged here. Each concerns a limit that stays, or has its own fix or marker. |
| `transfer/rare-package-outlives-its-downloader` | **Restored** as `--idle-mirror`, with a failure marker. 0.3.0 fails it with 0.6 and 0.9 MB, and the current program passed 21 of 21 runs. But it failed 6 of 6 while the first peer kept running, which is `--idle-mirror-only`. The difference is not explained. |
| The simulated `shared-router` row with seed 1 | **Restored** beside the newer row: 2.0 s, 9.3 s and 7.8 MB, against limits of 4.5, 11.1 and 12.5. |
| `packaging/rolling-upgrade-serves-apt` | **Restored:** upgrades are required after each node, in both directions. |
| `delta/corrupt-prepared-delta-is-not-published` | **Restored:** the segment with the two bytes must be intact when it first appears. |
| `TestUpgradesContinueOnANearlyFullDisk`; `slow-holders` with seed 20 | Not restored, because P3 and P7 changed. That seed takes 4.0 s, and no server bytes. |
| Three misses exclude a mirror | Not restored: one miss was the bug that `transfer/retired-miss-keeps-mirror` shows. |
| The fault probes' limits | CI's first phase of tests already enforces them, with `-idle-host`. |
| Disk faults at 3 write steps for each scenario; `plain-file-resumes-at-another-mirror` under load; the hole punch with ICMP errors | **Not restored.** `-every-write-step` is outside CI, and the other two would fail by chance. |
