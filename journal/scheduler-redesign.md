# Scheduler redesign

## Problem

The policy was fitted to one storm. On 40 simulated random workloads, 19 met every limit, and the worst
never finished. Its thresholds were absolute rates and times that matched the reference link classes.

## Design

- `swarmscale.go` derives the units from the neighbors' reports: median uplink, mean uplink and load time.
- `computeLevel` replaces `isSlow`, `needsLateSources`, `isPopular`, `isStalledByNAT`, `lacksFirstCopies` and `areServersCongested`.
- One byte window replaces three limits on server requests.
- The pacer is a package, tested against a modeled queue. That test found 74% utilization at 0.5 Mbit/s: half a piece
  takes 136 ms there, which passed for a queue. Limiting the allowance to 50 ms gave over 90%.
- `claims.go` clamps what neighbors claim. The origin counts only pieces that it has sent.
- The tracker's budget is one bucket, without debt, announce charge or reserve.

Not done: one source type for neighbors and servers, and the LAN and site rules as levels. The package did not shrink.
Scheduler and pacer have about 5,050 lines and 166 named constants, limits included, against 4,169 and 170. The aim was 60
tuned ones. The speed floor, client fairness, reservations and stall reports are new.

## Result

Simulated, random seeds 701 to 740, used only once, commit 50c9dd2. "Old" is the policy of b9e6a2a in the same simulator.

| | Old | New | Required |
|---|---|---|---|
| p99 within 1.5 x bound + 5 s | 19 | 29 | 30 |
| Within 2.5 x bound + 5 s | 28 | 39 | 40 |
| Above the speed floor | 3 | 0 | 0 |
| Server bytes above their limit | 0 | 5 | 0 |

The geometric means are 0.91 for p50, 0.75 for p99 and **1.98 for server bytes**. Two earlier sets of 40 new seeds had
26 and 28 within the first limit, and were then used for diagnosis. The reference storm did not improve: p99 is 3% higher
at 250 peers (12 seeds, and 8 more; single seeds up to 11%), with 1.4 to 1.7 times the server bytes.

## What the worst seeds showed

Averaged scans showed almost nothing. Each of these came from a trace of one download. The figures are single simulated runs.

| Seed | Cause | Change | Effect on p99 |
|---|---|---|---|
| fresh installs | The origin idled while the mirrors were full | Origin access without a mirror miss, from 4 downloaders | -19% |
| 38 | Three slow uplinks shared a 183 MB file, and relays had no source | The same from 2 downloaders, with two smaller changes | 148 to 87 s |
| 31, 33, 40 | The origin then sent old files before those that only it had | `mirror_miss` ranks first; late files may use paused mirrors | -5.5% on 14 seeds |
| 23 | Idle fast peers reported 130 kB/s | A low rate is reported only after a backlog | not separated |
| 30 | A late file waited 30 s for the server window behind earlier files | Late files first | not separated |
| 2 | 20 relays counted as sources, and competed for two slow holders | Relays are not counted | not separated |
| 310 | Tracker replies and fallbacks filled a 1.7 Mbit/s origin; with real processes 13 upgrades failed | Fallback starts with two pieces; requests back off; no failure while data arrives; a starved reader uses HTTP | 184 to 139 s (old: 130) |
| 534 | A 140 MB file used 3 of 9 mirrors | 8 to 12 requests in a window instead of 2 | -9.5% on 13 seeds |
| partition | Honest peers were banned when a 30 s outage ended | No ban within 15 s of a silence | no bans |

## Failures

- Crediting the supplement budget with 2% of the awaited bytes: no gain in p99 at 1,000 peers, 54% more server bytes, and the
  origin above its limit on 4 of 4 seeds (1 without).
- Removing the short timeout of the last pieces, because the ablation showed no gain. On seed 632 the last 200 kB then took 9 s,
  and 48 jobs were above the floor (22 with it). It is back.
- Removing the decay of the expected supply, for the same reason: +3.6% on nine hard seeds. It is back.
- A server window of 512 KiB at the start: reference p99 +6%.
- Supplements for any rare file that stalls: no gain. Remaining time at the node's own peak rate as priority: +2.5%.
- Doubling the pacer's rate until the first queue: within the noise. Offers of 64 KiB: +2 to 4%.
- A 354 MB file for 11 peers still takes 2.5 times the bound (3.4 before). Larger inbound windows and more relays gave 12% and nothing.
- The ramp got only HTTP for a lone small download and earlier origin access. Index objects in the pushed head and
  sessions opened during the commit were not built.
- The pacer's 50 ms allowance left a throttled uplink one delay sample in 2 s. After a competing upload, it used 2 to 28% of its link
  instead of 64 to 74%. The allowance now applies only shortly after a queue: 45 to 67%.

## Regression tests

The six tests of `claims_test.go`, `TestOnlyASmallIndexSkipsTheMirrors` and `TestRequestsForUnpublishedKeysDoNotChangeTheBudget` all fail on
b9e6a2a, with only names and new fields adapted. The pacer's outage test needs the new package, so it was not run there.
