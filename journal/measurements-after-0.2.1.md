# Measurements after version 0.2.1

These figures were in the manual until all were replaced by [those of one commit](measurements-of-0.3.0.md).
"Current" is the commit that each section names. **Bold** figures missed their limit. The commands are those of `pkgswarm-bench`,
on virtual machines with 32 cores. Packages were random bytes.

## A storm of 100 machines

`storm --peers 100 --seed SEED --no-reference --binary FILE` alternated between commit 1a71ac56 and 0.2.1 (f16bded). Each row is one run on an otherwise
idle AMD EPYC machine, whose CPU peaked at 65%. No upgrade failed. No kept change was tuned on these seeds.

| Seed | Demand, MB | Version | p50, s | p99, s (limit) | Maximum, s | Server MB (limit) |
|---|---|---|---|---|---|---|
| 9430 | 831 | Current | 12.6 | **21.6** (12.2) | 40.1 | 135 (261) |
| | | 0.2.1 | 12.2 | **26.7** | 40.0 | 140 |
| 9470 | 955 | Current | 14.1 | **19.3** (14.2) | 40.8 | 123 (202) |
| | | 0.2.1 | 14.3 | **25.3** | 44.3 | 135 |
| 9471 | 1,351 | Current | 18.6 | **26.3** (24.4) | 26.7 | 73 (74) |
| | | 0.2.1 | 19.3 | **26.4** | 30.7 | **77** |

The p99 is one machine's wait, and varies between runs: on a loaded host, seed 9430 took 22.6 s, and 19.1 s with 0.2.1.
In seed 9430 three machines each wait for a new file of their own, 92 MB in all, at the origin's 25 Mbit/s. [The journal](storm-tail.md) shows where the time goes.
The two mirrors' links alone would need 330 to 540 s for these demands (computed). With `--system nginx`, seed 9113 had a p50 of 265 s and a p99 of 631 s
for 1,499 MB, in one run on a loaded host.

## Storms on separate machines

[`multi-host`](../docs/internals/multi-host.md) ran with seed 9401, two replicas, real apt on 2% of the peers, and round trips of 40 to 150 ms. Each row is one storm.
The virtual machines had 4 cores for each 10 peers. Their speeds differ up to twofold, and their network is a user-space tunnel.
[The journal](where-the-time-goes.md) shows where the time goes.

| Peers, commit | Storm | Publish, s | p50, s | p99, s (limit) | Server MB (limit) | Offload |
|---|---|---|---|---|---|---|
| 1,000, 50e41db9 | Reference | 10.5 | 16.2 | **22.2** (19.4) | 139 (266) | 98.7% |
| | Nobody lags | 11.8 | 10.5 | **12.7** (8.1) | 50 (139) | 98.9% |
| | Power loss: the origin, a tracker, 100 peers | 14.4 | 30.2 | 34.9 | 98 | 99.2% |
| | A third cut off for 32 s | 13.6 | 19.3 | 41.7 | 198 | 97.7% |
| | A third lag after those two | 13.8 | 19.2 | **27.8** (25.2) | 173 (336) | 98.7% |
| | Prefetch | 13.0 | 18.5 | 20.5 (22.5) | 39 (105) | 99.4% |
| 5,000, b9360afb | Reference | 4.3 | 19.5 | **32.6** (19.5) | 607 (1,110) | 98.9% |
| | Nobody lags | 4.9 | 11.8 | **15.1** (8.2) | 174 (529) | 99.3% |
| | Prefetch | 6.1 | 36.0 | 46.9 | 83 (947) | 99.9% |

With 1,000 peers, every upgrade finished and the checker found no violation. The simulator's p99 for the reference storm is 21.3 s, and 22.2 s with 5,000 peers.

With 5,000 peers, a tenth of the machines used over 72% of their cores, and their upgrades had a p99 of about 40 s.
The benchmark reported **three prefetches** as unfinished, because it ended under 0.5 s before their files were listed as complete.

## A day with idle mirrors

`SCENARIO --seed SEED --no-reference --binary FILE` has 200 peers and four publishes, 30 s apart. Each row is one run, on a seed that was not used for tuning. No upgrade failed.
The current rows are of commit 37fa102c, one at a time on an idle host with 32 cores. They passed every check, including those of the host's CPU (peaks of 52 to 84%) and of the idle round trips.
**The 0.2.1 rows are from runs that saturated their host**, so they are only a rough comparison: four ran at once on an otherwise idle machine, and those with a † on a shared one.

| Scenario | Seed | Demand; compulsory, MB | Version | p50, s | p99, s | Offload | Server MB (limit) |
|---|---|---|---|---|---|---|---|
| `production-day-prefetch` | 9420 | 3,967; 217 | Current | 0.2 | 15.7 | 92.9% | 281 (366) |
| | | | 0.2.1 ‡ | 0.7 | 17.3 | 85.6% | **571** |
| | 9421 | 4,981; 195 | Current | 0.2 | 12.9 | 94.0% | 297 (345) |
| | | | 0.2.1 † ‡ | 0.6 | 14.6 | 84.2% | **785** |
| | 9422 | 4,049; 202 | Current | 0.2 | 22.5 | 93.1% | 281 (321) |
| | | | 0.2.1 † | 0.2 | 23.6 | 85.3% | **594** |
| `production-day` | 9420 | 3,967; 210 | Current | 2.8 | **19.4** | 86.1% | 550 (702) |
| | | | 0.2.1 | 3.0 | 18.7 | 47.8% | **2,069** |
| | 9421 | 4,981; 186 | Current | 3.4 | 26.8 | 92.6% | 369 (703) |
| | | | 0.2.1 † ‡ | 3.5 | 28.7 | 59.7% | **2,009** |
| | 9422 | 4,049; 209 | Current | 2.8 | 24.8 | 90.3% | 391 (655) |
| | | | 0.2.1 † | 2.6 | 25.3 | 53.8% | **1,870** |

‡ The check of the idle round trips failed too.

A bold p99 is above that of 0.2.1. `--no-reference` omits the checks that need a reference run. In earlier, saturated runs peers relayed 380 to 850 MB, mostly for
[cached copies](../docs/internals/scheduler.md#cached-copies); with 0.2.1 they relayed 120 and 300 MB on seed 9420. [The journal](production-day.md) accounts for the bytes.

## A storm with fast mirrors

Each cell has one run of `SCENARIO --seed SEED --no-reference` for seeds 9410, 9411 and 9412. No upgrade failed. The first scenario alternated on an idle
host. The others shared one. A **bold** p99 is above that of 0.2.1. [The journal](fast-storms.md) shows where the time goes.

| Scenario | Commit | p50, s | p99, s | Server MB | Limit, MB |
|---|---|---|---|---|---|
| `production-storm` | d8996147 | 13.7, 13.9, 10.8 | 38.7, **47.5**, **40.7** | 233, 240, **442** | 299, 353, 346 |
| | 0.2.1 ‡ | 17.2, 17.0, 10.7 | 43.7, 46.5, 40.2 | **2,798, 4,716, 3,819** | |
| `production-storm-prefetch` | aedc3968 | 12.9, 12.9, 8.8 | 37.6, 49.8, 37.2 | 202, 200, 274 | 299, 353, 346 |
| `security-fix` ‡ | aed969c1 | 16.0, 16.8, 17.0 | 38.6, 44.9, 42.0 | 93, 120, 93 | 158, 195, 155 |
| `production-installs` | aed969c1 | 4.3, 4.4, 4.0 | **11.6**, 12.0, 9.3 | 234, 239, 190 | 308, 334, 302 |
| | 0.2.1 | 3.9, 4.0, 3.7 | 10.9, 12.4, 10.7 | **848, 998, 835** | |
| `ephemeral-installs` | aedc3968 | 4.9, 5.2, 4.4 | **10.6, 12.4, 10.7** | 437, **533**, 426 | 477, 508, 463 |
| | 0.2.1 | 3.9, 4.3, 4.0 | 10.5, 11.5, 10.1 | **1,407, 1,547, 1,351** | |

The storm's p99 is a downlink of 20 Mbit/s, with bounds of 33.6, 41.8 and 34.9 s. The time to the security fix was 39 to 46 s, against a limit of 300 s.

‡ Two of these three runs failed the test bed's check of its round trips, so its times may be too long.

## Fast links and many clients

The first three rows are three runs with seed 21 on an idle host, with the change of commit 45781bdf. They precede a later check that costs about 0.2 CPU seconds
for each GB. The peer has two cores. The journal has the rooflines of [the transfers](fast-links.md) and [the gateway](admission.md).

| Command | Measured | Limit |
|---|---|---|
| `large-file` | 5.5 to 5.7 s; nginx 9.0 to 9.5 s | 1.25 x nginx |
| `small-files` | 3.1, **3.7 and 4.5 s**; nginx 2.6 to 2.7 s | 1.25 x nginx |
| `fast-link` | **2.5 to 3.1 s**; nginx 0.9 to 1.0 s | 1.8 s |
| `gateway-load`, three runs on an idle host, as of commit 655f34d8 | The package takes a median of 0.09 to 0.12 s, and at most 0.18, **0.21 and 0.25 s**. | 0.2 s |

On a loaded host, later code took **3.2 to 11.9 s** for `small-files`, and its peer had **78 MB** resident against a limit of 64 MB.

## All trackers down for 60 s

`tracker-outage-storm --peers 100` ran once for each seed on a loaded host, whose CPU check failed. The limits are 1.5 times the fault-free run, plus 5 s for the p99.

| Seed | Commit | p99, s: fault-free; outage | Server MB: fault-free; outage |
|---|---|---|---|
| 9440 | 655f34d8 | 31.5; 33.0 | 69.6; 92.1 |
| 33, the worst of three | Before 655592e3 | 25.0; 25.6 | 43.5; **65.8** |

## Publishing and exporting

`publish-time --updates 3` replaces 2% of 60,000 files with 90 GB, and the origin has two replicas. This is one run on an idle host, as of commit afcf6e31.
[The journal](publish-cost.md) has the roofline.

| Change, GB | Bytes read / change (limit 3) | The origin's CPU s (limit 10) | Until a peer has the first package, s (limit) |
|---|---|---|---|
| 1.4 | **3.5** | **27.0** | **7.7** (3.4) |
| 2.9 | **3.2** | **30.3** | **7.1** (4.3) |
| 1.3 | **3.5** | **20.0** | **4.6** (3.5) |

In `export-switch --updates 7`, an exporting peer needs **2.1 to 2.8** CPU seconds for a switch, and **4.2** with a collection; the limit is 2.
That is one run on a loaded host, as of commit 61fc1cd1 ([journal](export-output-only.md)).

## Simulated

The [simulator's accuracy](../docs/internals/simulation.md#accuracy) is measured separately. These runs precede the scheduler's last changes.

The [production target](../docs/internals/simulation.md#production-size) has prefetch, deltas, two replicas and a fix of 75 MB, and a quarter of its machines run apt.
Its deltas follow 59 real pairs of packages; the fix drew one of 7.6 MB that takes 57 CPU seconds to rebuild, which dominates the waits.

| `simulate --scenario production-target`, commit 80dce754 | 25,000 peers, seed 9301 |
|---|---|
| Time to the fix (limit 300 s) | 93 s, of which up to 29 s copy the publish to the replicas |
| Clients' wait: p50; p99 | 38 s; 76 s |
| Clients' wait above their own bound: p50; p99 | 3.0 s; **33 s** |
| Server bytes | 0.86 GB for a demand of 2,336 GB in published sizes |
| Unfinished after 300 s | **1**; one machine's rebuilds alone take 342 s |

The goals for a day are 99% offload with prefetch and 95% without, at 200,000 peers. **That size was not simulated.** These days have 12 mirrors, publishes 120 s apart and no deltas (seed 9420, commit 3c5c0799).
With 5,000 peers, the test archive's rarest package has as many installations as the production archive's with 200,000.

| Archive | Peers | Demand; compulsory, GB | Prefetch | Offload | Server GB (limit) | p50; p99, s |
|---|---|---|---|---|---|---|
| 5,000 packages, 2 GB | 5,000 | 102; 0.33 | On | 99.7% | 0.34 (1.5) | 0.02; 14 |
| | | | Off | 99.2% | 0.82 (5.9) | 2.8; 32 |
| 60,000 packages, 90 GB | 4,000 | 274; 5.7 | On | **97.0%** | 8.3 (10.5) | 0.02; 64 |
| | | | Off | 95.5% | 12.3 (26.1) | 6.0; 83 |

## Simulated storms

`simulate --scenario SCENARIO --peers COUNT --seed 9430 --seed-count 3`, commit 651cdd04. Each cell has the three seeds, which were not used for tuning.
Every upgrade finished. [The journal](storm-tail.md) has the roofline and the attempts.

| Scenario | Peers | p50, s | p99, s | Its limit | Server MB | Their limit |
|---|---|---|---|---|---|---|
| `storm` | 250 | 11.6, 10.8, 13.3 | **18.7, 20.3, 19.9** | 13.9, 17.5, 18.0 | 159, 74, 99 | 313, 142, 138 |
| `slow-storm` | 250 | 46, 42, 54 | **114, 88, 97** | 52, 73, 75 | 193, 98, 126 | 313, 142, 138 |
| `fast-storm` | 250 | 2.6, 2.0, 2.6 | **5.6**, 4.3, 4.6 | 4.7, 5.0, 4.8 | 161, 85, 98 | 313, 142, 138 |
| `large-package-storm` | 100 | 19, 10, 52 | **25, 17, 97** | 20, 14, 63 | 486, 447, 610 | 837, 804, 875 |
| `nat-storm` | 250 | 13.2, 11.9, 15.7 | 22.4, 23.8, **29.8** | 24.3, 26.4, 25.9 | 186, 83, **113** | 342, 116, 109 |
| `firewall-storm` | 250 | 12.5, 12.8, 14.3 | **23.7**, 20.8, 21.2 | 15.4, 21.8, 22.5 | 162, 85, 97 | |
| `partition-storm`; p99 of the connected side | 250 | 15.7, 17.1, 18.8 | **27.9**, 23.5, 23.9 | 26.4, 28.4, 27.9 | 199, 99, 123 | |
| `storm --replicas 2 --destroy-origin --mirror-sync-delay 1h`, for `replica-storm` | 250 | 11.7, 10.7, 13.4 | 15.9, 19.8, 20.2 | 20.4, 23.9, 24.2 | 163, 72, 97 | |
| `mass-rebuild` | 100 | 47, 45, 50 | **109**, 66, 65 | 104, 75, 76 | 560, 328, 307 | |
| `fresh-installs` | 100 | 35, 31, 35 | 42, 36, 39 | 49, 43, 39 | 183, 167, 160 | |
| `old-lists` | 50 | 1.3, 1.4, 1.1 | 8.3, 14.1, 18.5 | | 27, 40, 20 | |

Of 40 seeds of `random` from 9430, with 100 to 300 peers, 30 have a p99 within 1.5 x bound + 5 s; the target is 30. **One** exceeds 2.5 x bound + 5 s (30.5 against 27.6 s),
and **one** its server bytes (411 against 408 MB). Every job finished, and no p99 is above the speed floor.
