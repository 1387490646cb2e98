# Independent check of the `*-limits.md` records

A model reviewer, who wrote none of these changes, read every change to an existing test from 13f4846b to 01b95300, and ran no test.
No random seed was replaced. "Unrecorded" means that no other `*-limits.md` file names the change.

## Looser

| Test | Change | Recorded |
|---|---|---|
| `withdrawal/http-request-after-withdrawal-is-refused` | Up to 6 attempts after any stall of 0.1 s. It runs beside other tests, where stalls are common, so an occasional delivery of a withdrawn file can pass. | As "the same limits" |
| `withdrawal/outage-query-asks-other-sources`, `withdrawal/stale-peer-refuses-withdrawn-file` | A retry that never applied now does, after a stall in an attempt of 0.7 s or more. | Only in [the causes](../bugs/scenarios-failed-by-chance.md) |
| `transfer/sequential-client-meets-speed-floor`, `transfer/plain-file-resumes-at-another-mirror`, `withdrawal/route-change-does-not-delay-stored-package --whole-command` | Up to 6 attempts after a measured stall. | As "the same limits" |
| Every caller of `publish_once` and `publish_archive` | 600 s instead of 90 or 25, also for a publish after a fault. | As a set-up |
| `store/lowered-limit-keeps-live-files` | Every command has 300 s. | As a set-up, without the value |
| `export/lost-store-is-not-downloaded-again`, `replica/replica-counts-over-slow-uplink` | One wait of each set-up has 300 s instead of 60 and 30. The checks are unchanged. | **Unrecorded** |
| `packaging/state-of-every-release-is-continued` | A wait of the set-up has 120 s instead of 15. | Yes |
| `transfer/exporting-mirror-does-not-wait-for-desktop` | A fifth of the workload in the same time. The mutant still fails. | Yes |
| The control of `transfer/unknown-path-does-not-wait-for-blocked-origin` | It has no firewall, and its former case has a failure marker. | Yes |
| `withdrawal/chroot-without-proc-is-checked --sticky-root` | A new case became an expected failure. The withdrawn package must still be refused. | Yes |
| `serve/machine-prefers-nearby-serve`, `store/pipelined-retired-packages-are-served` | Intermittent instead of expected failures. | Yes |
| `delta/progress-advances-during-rebuild`, `network/site-cache-is-preferred`, `network/site-includes-only-members` | They no longer run under load. | Yes |
| `delta/previous-tracker-does-not-delay-download`, and one case of `TestOnlyATrackerThatNeverAnswersEndsTheWait` | Deleted with the support for 0.2.1. | Yes |

## Enforced now, but in a weaker form than the former marked failure

| Test | Difference |
|---|---|
| `transfer/silent-tracker-does-not-delay-download`, `transfer/start-in-large-swarm-queries-few-mirrors` | The best of 5 and of 4 attempts counts, **without a measured stall**. That is a rerun until it passes, and misses a defect that does not show in every attempt. |
| `delta/mass-upgrade-does-not-queue-at-tracker` | It checks a queue instead of P7. `--speed-floor` is no variant, so CI never measures that wait. |
| `delta/one-slow-response-does-not-select-rebuild --throttled` | Any duration passes if under half of the bytes were rebuilt. `stable-limits.md` still lists a marker, which only `--long` has. |
| `network/lan-holder-spares-mirror` | Up to 6 attempts after a measured stall. |
| `transfer/slow-receiver-does-not-slow-others` | It no longer runs under load, and fewer ports are slow. |
| `TestHolePunchBetweenTwoDialsConnectsRoutersThatSendICMPErrors` | 30 s instead of 5, and a failure is tolerated on some kernels. |

`transfer/rare-package-outlives-its-downloader --idle-mirror` is listed as restored, but its marker accepts any number of server bytes.

## As strict, or stricter

- **Recorded:** every other row of the records. That includes the removed markers, `pause_process`, the clock, the other changed set-ups, and the three other restored tests.
- **Unrecorded, stricter:** the removed markers of `transfer/healthy-mirror-precedes-origin` and `network/lossy-path-bans-no-honest-peer`; the new rules of `history/checker.py`; six new cases of `TestAptBehavesAsWithoutPkgswarm`.
- **Unrecorded, as strict:** `.ci/test` gives the scenarios all processors after the Go tests. `recovery/reverted-clocks-never-corrupt-files` steps the clock 20 s early instead of 5.
- **Unrecorded changes of the simulator's model,** which no limit followed: a publish copies to half of the replicas, trackers add their peer counts, and a restart has rounds of dials. Simulated figures from before and after are not comparable.
