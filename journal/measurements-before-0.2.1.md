# Measurements before version 0.2.1

These figures were in the manual until the scheduler [left common files to peers](offload.md). They come from commits before
0.2.1 (f16bded), and have the limits of that time, which have changed since. **Bold** figures missed them.
Packages were random bytes, without deltas. [Performance](../docs/reference/performance.md) has the current figures.

## Reference storm

250 peer processes ran on an otherwise idle machine with 32 virtual AMD EPYC cores, which peaked at 88%.
Commit d221eb5 alternated with version 0.1 (b9e6a2a), three times on the first two seeds and once on the third.
The table gives the median and the range. The scheduler was not tuned on these seeds.

```sh
pkgswarm-bench storm --seed 7101,7102,7103 --binary FILE
```

| Seed | Bound; p99 limit, s | Version | p50, s | p99, s | Maximum, s | Server MB (limit) | CPU s per peer |
|---|---|---|---|---|---|---|---|
| 7101 | 11.2; 21.9 | d221eb5 | 14.2 (14.2 to 14.2) | 19.4 (19.1 to 19.7) | 51.5 | 138 (147) | 0.90 |
| | | 0.1 | 13.5 (13.2 to 13.7) | 19.1 (18.7 to 19.9) | one upgrade failed in each run | 64 | 0.55 |
| 7102 | 18.2; 32.3 | d221eb5 | 22.3 (22.2 to 22.3) | 28.8 (28.4 to 28.8) | 34.7 | 94 (242) | 1.22 |
| | | 0.1 | 21.1 (20.8 to 21.2) | 27.8 (27.7 to 28.1) | 34.2 | 88 | 0.65 |
| 7103 | 7.1; 15.6 | d221eb5 | 12.3 | **19.5** | 20.5 | 58 (104) | 0.78 |
| | | 0.1 | 11.4 | **18.1** | 22.9 | 40 | 0.44 |

| Target | Measured |
|---|---|
| p99 within 1.5 x bound, the goal | **1.7, 1.6 and 2.8 x** |
| At most 5% slower than version 0.1 | p50 **5.3, 5.6 and 7.9%**; p99 1.9, 3.5 and **8.1%** |
| A peer stays under 64 MB | 49 MB |
| Payload within 1.05 x the needed bytes | 1.002 |
| The origin's uplink is 80% used by second 1.5 | **the third or fourth second**, on seed 7101 |
| The peers' uplinks are 80% used by second 4 | **73 to 79%** in the fourth second and 88% in the fifth, on seed 7101 |

1,000 peers saturate this machine, so the times of that size are only simulated here.

## Random workloads

This section and the next are from commit eedc49d. Each figure is one run, with real processes on a virtual machine
of its own with 8 AMD EPYC cores. The machines' speeds can differ twofold. **Every run with 80 or more peers, except
`long-tail`, reached 92 to 100% of those cores in at least one second.** In runs marked * the testbed's own round trips rose too,
so their times are probably too long.

```sh
pkgswarm-bench random --seed N --no-reference
```

Every job finished, and every p99 is within the speed floor, computed with the fluid model of stock apt. The p99 is
within 1.5 x bound + 5 s on **11 of 15** seeds, where three quarters are required, and within 2.5 x + 5 s on all but **306 and 310**.
The seeds are 301 to 310, without 304, whose run was stopped for lack of time, and six of the next 30 with little traffic.
Seeds 309 and 310 were used for tuning.

| Seed | Peers | Holder-aware bound, s | p50, s | p99, s (limit) | Server MB (limit) | Version 0.1: p99, s; server MB |
|---|---|---|---|---|---|---|
| 301 | 215 | 15.8 | 2.5 | 20.7 (28.7) | **314** (249) | 21.3; 146 |
| 302 * | 142 | 61.5 | 14.1 | 90.8 (97.2) | 2,748 | 110.0; 391 |
| 303 * | 249 | 9.7 | 4.6 | 17.7 (19.5) | 250 | |
| 305 * | 213 | 126.0 | 13.4 | 145.9 (193.9) | 199 | 144.3; 170 |
| 306 | 228 | 0.1 | 2.4 | **9.3** (5.1) | 88 (118) | 7.9; 47 |
| 307 * | 173 | 9.9 | 21.9 | **29.3** (19.8) | 338 | 35.1; 214 |
| 308 | 186 | 31.6 | 4.3 | 38.2 (52.4) | **325** (197) | 38.9; 48 |
| 309 | 151 | 16.2 | 2.5 | 22.7 (29.2) | **506** (321) | over 108; 245 |
| 310 * | 219 | 68.7 | 120.8 | **190.5** (108.0) | 115 (171) | 164.0; 91 |
| 313 | 129 | 6.7 | 4.6 | **15.3** (15.1) | **229** (115) | |
| 315 | 146 | 41.6 | 4.2 | 48.7 (67.4) | 232 | |
| 317 | 171 | 2.9 | 3.0 | 6.4 (9.3) | **128** (122) | |
| 326 | 138 | 11.8 | 3.4 | 15.5 (22.7) | 212 | |
| 332 * | 103 | 51.7 | 13.5 | 58.4 (82.6) | 81 (166) | |
| 337 * | 116 | 23.8 | 18.0 | 40.3 (40.7) | 209 | |

The payload ratio exceeds 1.05 on seeds 313 (**1.11**) and 326 (**1.07**). A peer peaked at 63.7 MB.

## Other scenarios

Run each as `pkgswarm-bench SCENARIO`, with `--seed 7102 --peers N` where the table gives a number of peers.
No upgrade failed, and no payload ratio exceeded 1.05.

| Scenario | Peers | Measured | Limit |
|---|---|---|---|
| `slow-holders`, 24 installs | | 0.8 to 2.3 x stock apt, at most 2.2 s more | the speed floor |
| `slow-holders`, 12 first updates | | 1.8 to 4.8 s; **3 cases with 2 Mbit/s holders miss**, by 0.2 to 1.6 s | the speed floor |
| `fast-holders`, four runs † | | 25.8 to 26.1 s; servers 15, 15, 18 and **130 MB** | 33.1 s; 30 MB |
| `lan-holders` | | 9.6 s | 11.5 s |
| `long-tail` | 200 | no job above the speed floor | 2 jobs |
| `short-lived` | 60 | p99 11.5 s | 13.9 s |
| `lone-peer` | | 1.00 x stock apt | 1.25 |
| `limited-mirror` | | 6.3 s; no package bytes from the origin | 8.6 s; 3.5 MB |
| `slow-link`, 128 and 256 kbit/s | | 73.8 and 35.2 s | 83.1 and 42.1 s |
| `sequential-files` | | median 0.02 s, maximum **0.20 s** | 0.1 s |
| `fast-link` | | **5.8 s**; 5.3 s with `--environment GOMAXPROCS=8` | 1.8 s |
| `large-file` | | **1.97** x stock apt | 1.25 |
| `small-files` | | **1.43** x stock apt; **66 MB** resident | 1.25; 64 MB |
| `prefetch-storm` * | 80 | p99 29.9 s; servers 64 MB | 37.0 s; 77 MB |
| `slow-storm` | 100 | p99 113.7 s; servers 112 MB | 127.4 s; 135 MB |
| `fast-storm` | 20 | p99 4.9 s; servers 24 MB | 5.9 s; 39 MB |
| `large-package-storm` | 100 | p99 **193.6 s**; servers **868 MB** | 117.5 s; 855 MB |
| `ordinary-day` | 100 | p99 **34.9 s** | 22.0 s |
| `mass-rebuild` | 60 | p99 83.6 s; no piece fetched again | 102.1 s |
| `fresh-installs` | 60 | p99 38.7 s | 45.2 s |
| `old-lists` | 30 | all complete | |
| `faulty-storm` | 80 | survivors' p99 27.0 s | 44.7 s |
| `partition-storm` | 80 | connected side's p99 31.8 s; the other's 16.4 s after the partition | 36.3 s |
| `nat-storm` * | 80 | p99 1.15 x all reachable | 1.3 |
| `shared-router` | 80 | 1.13 copies over the WAN link | 1.2 |
| `bufferbloat`, seeds 1 to 3 † | | ping + 0 to 20 ms; a competing upload keeps 82 to 83%; after it ends, the peer uses 65, **45** and 67% of the link (version 0.1: 74, 74 and 64%) | 50 ms; 80%; at least 50% |

† Measured on a busy 32-core machine, with the later fixes of these two scenarios.

`fresh-installs --seed 301 --peers 100` * had a p99 of **68.8 s** against a limit of 47.4 s, on the earlier commit af49d0e.

## Simulated

These figures are from the [simulator](../docs/internals/simulation.md) at commit eedc49d, on seeds that were not used for tuning.
They precede its model of losses, so treat them as optimistic. [Its accuracy](../docs/internals/simulation.md#accuracy) is measured separately.

| `simulate --scenario random --seed 7001 --seed-count 40` | Seeds | Required |
|---|---|---|
| Every job finishes, and the p99 is within the speed floor | 40 | 40 |
| p99 within 1.5 x holder-aware bound + 5 s | 32 | 30 |
| p99 within 2.5 x + 5 s | **37**; the worst has 114 s with a bound of 27 s | 40 |
| Server bytes within their limit, where it applies | **18** of 26 | 26 |

| `simulate --seed 7101 --seed-count 3` | Peers | p99, s (limit) | Seeds above the limit of server bytes |
|---|---|---|---|
| `storm` | 1,000 | 20.2 (20.8), 28.7 (32.6), 15.2 (15.5) | 0 |
| `storm` | 250 | 19.4 (21.9), 27.4 (32.3), 14.4 (15.6) | **1** |
| `prefetch-storm` | 250 | 21.2 (28.0), 30.0 (39.7), 18.7 (23.0) | 0 |
| `slow-storm` | 250 | 85.3 (89.4), 122.9 (136.4), **72.8** (69.5) | **1** |
| `fast-storm` | 250 | 4.6 (6.7), **6.6** (6.2), 4.7 (5.8) | **1** |
| `large-package-storm` | 250 | **180** (123), **242** (160), 19.6 (21.9) | **1** |

With 50,000 peers in the reference storm on the production archive, without deltas (seed 7343, commit 50c9dd2), p50 is
26.2 s and p99 is **37.8 s** against a limit of 32.7 s. **Seven upgrades are unfinished after 150 s.** Servers send
11.3 GB of the 676 GB that the peers need; the limit is 23.5 GB.
