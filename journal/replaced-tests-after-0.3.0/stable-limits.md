# Tests that changed because they failed by chance

[The causes](../bugs/scenarios-failed-by-chance.md) are recorded apart.

| Test | Change | Strictness |
|---|---|---|
| `transfer/exporting-mirror-does-not-wait-for-desktop` | Sizes, rates and the byte limit are a fifth. | The same share and time. Without `bypassSlowPeers`, 3 of 3 runs fail, with 2.3 to 4.5 times the limit; the old form had 4.3. A slower uplink alone was rejected, because that mutant passed. |
| `transfer/sequential-client-meets-speed-floor`, `withdrawal/route-change-does-not-delay-stored-package --whole-command` | A failed attempt is repeated if the host stalled during it. | The same limits. |
| `delta/one-slow-response-does-not-select-rebuild --throttled`, `serve/machine-prefers-nearby-serve`, `store/pipelined-retired-packages-are-served` | Intermittent instead of expected failures. | The same checks, but a fix no longer forces the marker's removal. |
| `publish/truncated-import-is-not-acknowledged`, `apt/upgrade-survives-loss-of-swarm-after-update`, `store/lowered-limit-keeps-live-files`, and the scripts that pause a daemon or step a clock | Only the set-up changed. | The same. |
