# Measurements of release 0.3.0

These are all runs behind the figures that [Performance](../docs/reference/performance.md) gave for that release, with the baselines and the invalid runs.
Every figure is of commit aff1ad457 ("Current") or of a named baseline, on seeds that were not used for tuning. **Bold** figures miss their limit.
The release differs from that commit by two fixes that no benchmark runs: the scripts under a low `ulimit`, and the confirmation of an exporting peer's head.
The commands are those of `pkgswarm-bench`, with `--seed SEED --binary FILE`; [Benchmarks](../docs/internals/benchmarks.md) defines the scenarios and limits.
Real processes ran on virtual machines with 32 AMD EPYC cores, and every delivered file was verified. Unless stated, the host was otherwise idle,
no upgrade failed, and Current alternated with release 0.2.1 (f16bded). **A cell with three values has one run each of seeds 9501, 9502 and 9503.**

| Mark | Meaning |
|---|---|
| † | The host's CPU exceeded 95% in some second, or its idle round trips rose by over 10 ms. The time is not valid, and may be too long. |
| Stock apt | `--system nginx`: apt's requests, with the mirrors alone. It ran beside other work that saturated the host; its round trips passed their check. |

Except in [the storm of real packages](#real-packages), packages are random bytes, so the figures measure scheduling without [deltas](../docs/guides/deltas.md). Other pages have
[the size and speed of deltas](../docs/reference/delta-format.md#size-and-speed) and
[trackers](../docs/guides/capacity.md#results). [The journal](measurements-after-0.2.1.md) has the figures of earlier commits.

## The reference storm

`storm --peers COUNT --no-reference`. The demand is 2.6, 3.3 and 2.9 GB with 200 peers, and 3.2, 4.3 and 3.7 GB with 250.

| Peers | System | p50, s | p99, s | Server MB |
|---|---|---|---|---|
| 200 | Limit | | 22.6, 30.3, 26.5 | 169, 172, 172 |
| | Current | 17.1, 25.5, 21.3 | **24.2, 33.4, 29.0** | 90, 114, 91 |
| | 0.2.1 | 19.8, 25.4, 20.1 | **25.7, 33.8, 28.9** | 107, 122, 109 |
| 250 | Limit | | 23.0, 32.0, 27.3 | 163, 152, 155 |
| | Current | 19.4, 25.2†, 20.3 | **25.5, 35.4†, 29.3** | 68, 76, 81 |
| | 0.2.1 | 21.9†, 26.2†, 20.4 | **29.6†, 35.9†, 29.5** | 100, 92, 91 |
| | The first working version, fb1854c | 27.5†, 35.3, 29.5 | **31.4†, 39.5, 33.2** | 85, 116, 93 |
| | `--system libtorrent` | 39.7†, 35.8†, 44.6 | **79†, over 120†, 58** | **320, 307, 315** |
| | Stock apt | 829, 628, 1,225 | **1,368, 1,841, 1,597** | **3,356, 4,526, 3,909** |

The p99 misses its limit by 1.6 to 3.5 s. In the valid pairs it is between 1.5 s below that of 0.2.1 and **0.1 s above it**, so little or nothing was gained.
[The journal](storm-tail.md) has the roofline and the attempts.

The last three rows did not alternate with Current. A second run of fb1854c on seed 9501 had 26.6†, 30.7† and 97.
A few machines of libtorrent [stall for an unknown reason](benchmark-baselines.md#open-points), which decides its p99; its p90 on the first two seeds is 45 and 47 s.
On seed 9502, three of them failed at `--timeout 120s`. Earlier runs of those two seeds, without that flag, were stopped unfinished after 270 s.

## Storms on separate machines

`multi-host prepare --seed SEED --storms 1 --settle-time 20s --interval 60s --apt-count 20` alternated between the two versions, with 1,000 peers ([method](../docs/internals/multi-host.md)). Each row is one run.
The virtual machines had 4 cores for each 10 peers, and round trips of 40 to 150 ms. Their speeds differ up to twofold, and their network is a user-space tunnel.
Both versions had one origin at 50 Mbit/s, three trackers on another such link, 12 mirrors at 10 Mbit/s and no replicas. No upgrade failed, and the checker found no violation.

| Seed | Demand, GB | Version | p50, s | p99, s (limit) | Maximum, s | Server MB (limit) | A peer's CPU, s |
|---|---|---|---|---|---|---|---|
| 9501 | 12.5 | Current | 16.9 | **25.5** (23.0) | 31.5 | 165 (333) | 1.4 |
| | | 0.2.1 | 18.0 | **26.4** | 29.1 | 166 | 1.8 |
| 9502 | 16.4 | Current | 20.8 | **34.8** (30.7) | 39.2 | 182 (373) | 1.8 |
| | | 0.2.1 | 25.3 | **35.9** | 39.2 | 224 | 2.3 |
| 9503 | 14.9 | Current | 21.0 | **30.8** (27.6) | 32.2 | 183 (359) | 1.6 |
| | | 0.2.1 | 22.5 | **31.3** | 35.7 | 204 | 2.0 |

No run was repeated, so the p99 differences of 0.5 to 1.1 s may be noise. The simulator's p99 for these seeds is 25.4, 34.5 and 30.6 s.
[The journal](where-the-time-goes.md#against-021-with-1000-peers) shows where the time goes.

## A day with idle mirrors

`SCENARIO --no-reference` has 200 peers and four publishes, 30 s apart. The demand is 3.1, 7.6 and 6.9 GB.

| Scenario | System | p50, s | p99, s | Server MB | Offload, % |
|---|---|---|---|---|---|
| `production-day-prefetch` | Limit | | | 380, 281, 298 | |
| | Current | 0.2, 0.2, 0.3 | 9.5, 13.8, 23.1 | 329, 199, 220 | 89.4, 97.4, 96.8 |
| | 0.2.1 | 0.2, 0.2, 0.3 | 9.6, 13.4, 23.0 | **617, 641, 733** | 80.2, 91.6, 89.3 |
| `production-day` | Limit | | | 798, 728, 734 | |
| | Current | 2.5, 4.6, 4.2 | 11.3, 27.1, 24.7 | 627, 357, 406 | 79.9, 95.3, 94.1 |
| | 0.2.1 | 2.5, 4.8, 4.2 | 11.8, 27.8, 24.8 | **1,498, 3,302, 2,767** | 52.0, 56.7, 59.7 |
| | Stock apt | 2.5, 4.3, 3.9 | 11.1, 25.9, 24.0 | 3,413, 8,214, 7,431 | |

[The journal](production-day.md) accounts for the bytes.

## Fresh installs

`SCENARIO --no-reference`. The first scenario has the reference storm's slow servers, and the others have fast mirrors.

| Scenario | System | p50, s | p99, s | Server MB |
|---|---|---|---|---|
| `fresh-installs --peers 100` | Limit | | 44.5, 48.4, 44.7 | |
| | Current | 33.3, 38.6, 35.4 | 38.8, 43.7, 38.8 | 180, 199, 179 |
| | 0.2.1 | 33.1, 38.9, 35.9 | 39.6, 45.1, 41.2 | 183, 203, 187 |
| | Stock apt | 645, 678, 619 | **701, 754, 707** | 1,756, 1,875, 1,754 |
| `production-installs` | Limit; the p99's is estimated | | 12.0, 12.6, 12.7 | 312, 322, 314 |
| | Current | 4.4, 4.1, 4.1 | 10.4, 11.6, 10.2 | 185, 230, 242 |
| | 0.2.1 | 3.5, 3.6, 3.8 | 10.8, 11.3, 10.1 | **788, 940, 869** |
| | Stock apt | 3.2, 3.3, 3.2 | 9.1, 10.6, 9.7 | 1,119, 1,172, 1,094 |
| `ephemeral-installs`, on a shared host | Limit; the p99's is estimated | | 11.6, 12.5, 12.6 | 467, 497, 473 |
| | Current | 4.6, 4.9, 4.7 | 9.9, 11.9, 10.6 | 409, 469, 426 |

## What the gains cost

Each cell gives Current against 0.2.1, as the range over the three seeds of the runs above.

| Scenario | Server bytes | Peers' upload | Relayed, MB | Peers' CPU time | Largest peer, MB resident | p50 |
|---|---|---|---|---|---|---|
| `storm --peers 200` | -7 to -17% | +1 to +2% | 39 to 62; 12 to 21 | -27 to -38% | 55 to 57; 48 to 49 | -14 to +6% |
| `production-day-prefetch` | -47 to -70% | +7 to +25% | 301 to 667; 85 to 126 | -13 to -16% | 53 to 57; 45 to 48 | within 0.1 s |
| `production-day` | -58 to -89% | +48 to +58% | 359 to 440; 21 to 143 | -14 to -21% | 52 to 55; 46 to 47 | within 0.2 s |
| `production-installs` | -72 to -77% | 2.6 to 3.5 times | 5 to 13; 3 to 11 | -14 to -23% | 53 to 55; 48 to 50 | +0.3 to +0.9 s |
| `fresh-installs --peers 100` | -1 to -4% | under +1% | 1 or less; the same | -19% | 63 to 64; 54 to 56 | within 2% |

In a day, the CPU time and memory omit the peers that have left.

## Storms with fast mirrors

`SCENARIO --no-reference`, with 60 peers.

| Scenario | System | p50, s | p99, s | Server MB |
|---|---|---|---|---|
| `production-storm` | Limit | | | 286, 350, 367 |
| | Current, seed 9501 only | 15.3 | 46.6 | 201 |
| | 0.2.1, not alternating | 19.6†, 19.3, 15.0 | 49.9†, 63.1, 48.3 | **2,341, 3,393, 4,064** |
| `security-fix`, on a shared host | Limit | | | 158, 165, 174 |
| | Current | 19.3†, 14.0†, 20.3† | 40.1†, 40.6†, 48.3† | 91, 97, 108 |

An earlier commit [**missed** the storm's limit](measurements-after-0.2.1.md#a-storm-with-fast-mirrors) on one seed of three. The time to the fix was 41†, 41† and 49† s, against a limit of 300 s.

## Faults

**`origin-loss-storm` misses its target:** without replicas or a synchronized mirror, [upgrades fail](bugs/origin-loss-precedes-last-first-copy.md)
if the origin is destroyed before each new piece has left it.

`replica-storm --peers 100 --seed 9501`, on a shared host, had a p99 of 25.0 s and 95 server MB. Its limit is 29.1 s; without the fault it had 24.7 s and 92 MB.

## Fast links and slow holders

These ran on a shared host, whose CPU was 40 to 90% busy. Each is followed by its own reference run with nginx.

| Command | Current, s | nginx, s | Limit, s |
|---|---|---|---|
| `large-file` | 9.2, 8.8, 6.9 | 10.3, 10.7, 10.2 | 12.9, 13.4, 12.7 |
| `small-files` | **3.8, 4.1, 3.9** | 2.5, 2.7, 2.4 | 3.1, 3.4, 3.0 |
| `fast-link` | **4.7, 3.9, 3.5** | 1.1, 1.4†, 1.0† | 2.2, 2.9, 2.0 |
| `slow-holders`, a first update | 2.1, 2.0, 2.5 | 1.3, 1.6, 1.0 | 2.7, 2.9, 6 |
| `slow-holders --seed 9504,9509,9515`, one package | 9.7, 8.8, 2.3 | 8.6, 8.6, 1.3 | 11.8, 14.6, 6 |
| `slow-holders --seed 9516,9521,9527`, 100 packages | 1.2, 2.0, 1.8 | 1.1, 1.1, 0.7 | 2.4, 6, 6 |
| `lone-peer --seed 9501,9502` | 5.6, 6.5 | 5.6, 6.4 | 7.0, 8.0 |

In `small-files`, a peer has **72 to 78 MB** resident; the storm's limit is 64 MB. The journal has [the rooflines](fast-links.md).

## Publishing and exporting

`publish-time --baseline FILE --updates 3 --seed 9501` replaces 2% of 60,000 sparse files with 90 GB, without deltas. Current has two replicas, and 0.2.1 none.
Each cell has the three publishes of one run, which change 2.7, 1.4 and 2.4 GB. [The journal](publish-cost.md) has the roofline.

| System | Bytes read / change | The origin's CPU s | Until a peer has the first package, s | The origin's peak MB |
|---|---|---|---|---|
| Limit | 3 | 10 | 5.1, 3.4, 4.5 | |
| Current | **3.3, 3.6, 3.3** | **29, 21, 28** | **7.3, 4.3, 6.4** | 589, 533, 608 |
| 0.2.1 | **34, 68, 38** | **287, 310, 294** | **17.5, 15.5, 16.2** | 306, 326, 343 |

The first publish, which also fills both replicas, took 182 s against 63 s; those two ran concurrently.

In `export-switch --updates 7 --seed 9501`, on a shared host, an exporting peer needs **2.1 to 4.1** CPU seconds for a switch; the limit is 2
([journal](export-output-only.md)).

## A simulated day of production size

The goals are 99% offload with prefetch and 95% without, at 200,000 peers. **That size was not simulated.** The [simulator's accuracy](../docs/internals/simulation.md#accuracy) is measured separately.
`simulate --scenario SCENARIO --peers 4000 --packages 60000 --archive-size 90GB --mirrors 12 --publish-interval 120s --seed 9501` has a demand of 297 GB and no deltas.

| Scenario | Compulsory, GB | Offload | Server GB (limit) | p50; p99, s |
|---|---|---|---|---|
| `production-day-prefetch` | 4.7 | **97.2%** | 8.2 (9.6) | 0.02; 66 |
| `production-day` | 6.1 | 95.7% | 12.7 (28.7) | 6.6; 74 |

[The journal](production-day.md) has an earlier commit with 16,000 peers, which also misses the 99%.

## Simulated storms

`simulate --scenario SCENARIO --peers COUNT --seed 9500 --seed-count 3`. Each cell has seeds 9500, 9501 and 9502.
Every upgrade finished. The limits of `nat-storm` and `partition-storm` use the `storm` row as their reference.

| Scenario | Peers | p50, s | p99, s | Its limit | Server MB | Their limit |
|---|---|---|---|---|---|---|
| `storm` | 250 | 13.8, 14.9, 13.2 | **30.9, 25.2, 35.5** | 18.1, 23.0, 32.0 | **176**, 83, 84 | 156, 163, 152 |
| `slow-storm` | 250 | 56, 58, 69 | **125, 111, 175** | 75, 95, 131 | **172**, 139, **186** | 156, 163, 152 |
| `fast-storm` | 250 | 3.0, 3.3, 2.9 | **5.34, 5.6**, 5.0 | 5.30, 5.0, 5.5 | 141, 66, 88 | 156, 163, 152 |
| `large-package-storm` | 100 | 16, 15, 18 | **25, 25, 25** | 23, 18, 22 | 93, 463, 63 | 120, 810, 100 |
| `nat-storm` | 250 | 16.3, 18.7, 16.8 | 35.2, 30.1, 43.0 | 40.1, 32.7, 46.2 | 165, 92, 107 | |
| `firewall-storm` | 250 | 15.0, 16.9, 17.6 | **30.3**, 25.5, 36.7 | 22.7, 28.8, 39.9 | 172, 85, 97 | |
| `partition-storm`; p99 of the connected side | 250 | 17.1, 20.9, 31.6 | **45.0**, 26.8, 38.0 | 41.6, 34.5, 47.4 | 211, 112, 125 | |
| `storm --replicas 2 --destroy-origin --mirror-sync-delay 1h`, for `replica-storm` | 250 | 14.4, 15.2, 13.9 | 33.6, 25.2, 35.3 | 35.6, 29.5, 40.8 | 172, 93, 81 | |
| `mass-rebuild` | 100 | 44, 47, 45 | 59, 72, 79 | 68, 87, 94 | 262, 362, 367 | |
| `fresh-installs` | 100 | 35, 30, 42 | 41, 37, 46 | 50, 44, 48 | 188, 169, 196 | |
| `old-lists` | 50 | 1.5, 1.4, 1.1 | 12, 137, 3.5 | | 25, 8, 9 | |

In seed 9500, four machines need an old file of 54 MB that has three holders. In seed 9502, `slow-storm` also misses the origin's limit.

Of 40 seeds of `random` from 9500, with 100 to 300 peers, 31 have a p99 within 1.5 x bound + 5 s; the target is 30. **Four** exceed 2.5 x bound + 5 s: one with 166 against 129 s,
and three by under 1 s. **Three** exceed their server bytes, with 1.3, 1.7 and 2.2 times the limit. Every job finished, and no p99 is above the speed floor.

## Not measured on this commit

The journal has earlier figures for most of these, from [after](measurements-after-0.2.1.md) and [before](measurements-before-0.2.1.md) 0.2.1.

- More than 1,000 real peers, faults on separate machines, and the simulated `production-target`.
- Publishing and exporting 300,000 files. An earlier commit [missed both](publish-cost.md) limits of the publish.
- Real processes in `random`, `slow-storm`, `fast-storm`, `large-package-storm`, `nat-storm`, `firewall-storm`, `partition-storm`, `mass-rebuild` and `old-lists`.
  With a package of hundreds of MB for tens of slow peers, an earlier commit took [**1.4 to 1.7 times** the wire time](storm-tail.md).
- `origin-loss-storm` on these seeds, `faulty-storm`, `tracker-outage-storm`, `prefetch-storm`, `production-storm-prefetch`, `replica-security-fix`, `ordinary-day`, `generations`, `faulty-generations`, `shared-router`, `bufferbloat`, `gateway-load`.
- Of the speed floor's scenarios: most cases of `slow-holders`, and `fast-holders`, `lan-holders`, `long-tail`, `short-lived`, `sequential-files`, `limited-mirror` and `slow-link`.

## Real packages

[The method](../docs/internals/deltas.md#real-package-storm) is that of `package-storm`.

These figures are of commit aff1ad457, with 100 machines and prepared deltas. The ratios are to release 0.2.1, and **bold** ones miss their target.
Nothing was tuned on these seeds. Only 9506 has a kernel, whose compressed modules must be rebuilt exactly; the others have browsers.

| Ratio | Target | 9501 | 9502 | 9503 | 9506 |
|---|---|---|---|---|---|
| Installation, p50 | 0.5 | 0.27 | 0.43 | 0.29 | **0.56** |
| Installation, p99 | 0.5 | 0.31 | 0.38 | 0.19 | 0.47 |
| Download, p50 | 0.75 | 0.73 | **0.84** | **0.87** | **0.95** |
| Download, p99 | 0.9 | 0.72 | 0.82 | 0.81 | 0.72 |

Machines should also receive at most 25% of the package bytes, and servers should send no more than with 0.2.1.
Each row is one run. Release 0.2.1 delivers the same files to both clients, so it ran only the installation.

| Seed | Version, client | p50, s | p99, s | Maximum, s | Servers, MB | Received / package bytes | CPU per peer, s | Peak memory, MB | Publish, s |
|---|---|---|---|---|---|---|---|---|---|
| 9501 | Stock apt | 1,493 | 2,674 | 2,675 | 6,106 | 100% | | | |
| | 0.2.1 | 30.7 | 68.7 | 71.6 | 165 | 44% | 30.5 | 570 | 1.4 |
| | Installation | 8.1 | 21.4 | 24.9 | 28 | 10% | 4.9 | 238 | 1.6 |
| | Download | 22.5 | 49.7 | 60.4 | 116 | **32%** | 27.4 | 429 | 1.8 |
| 9502 | Stock apt | 1,969 | 3,776 | 3,794 | 8,221 | 100% | | | |
| | 0.2.1 | 43.6 | 68.7 | 69.6 | 189 | 37% | 35.6 | 532 | 1.6 |
| | Installation | 18.7 | 26.0 | 31.3 | 45 | 11% | 6.7 | 240 | 2.5 |
| | Download | 36.5 | 56.3 | 76.6 | 119 | **29%** | 32.5 | 429 | 3.0 |
| 9503 | Stock apt | 1,543 | 3,260 | 3,367 | 7,375 | 100% | | | |
| | 0.2.1 | 31.2 | 72.9 | 74.1 | 183 | 39% | 32.6 | 460 | 1.1 |
| | Installation | 8.9 | 13.7 | 13.8 | 16 | 5% | 4.4 | 230 | 0.9 |
| | Download | 27.3 | 59.1 | 59.7 | 153 | **32%** | 31.4 | 421 | 1.5 |
| 9506 | 0.2.1 | 28.7 | 86.4 | 88.3 | 190 | 47% | 33.4 | 463 | 1.6 |
| | Installation | 16.0 | 40.2 | 41.3 | 54 | 19% | 10.3 | 269 | 2.8 |
| | Download | 27.2 | 61.9 | 68.5 | 127 | **35%** | 28.9 | 441 | 2.3 |

- The runs used the command for separate machines, with `--seed`, `--client` and each version's binary and pool. Each seed's runs were consecutive, and the version that ran first alternated.
- The machines were virtual ones with 2 cores, which also ran network tunnels. Processors and tunnels vary between machines and runs. Round trips were 40 to 150 ms.
- The bound for whole files is 84, 115, 103 and 101 s.
- Stock apt ran in namespaces of one busy host, with `package-storm run pool work --seed SEED --stock-apt --timeout 85m`. The two mirrors' 20 Mbit/s limit it.
- The report also has each phase's times; [the journal](delta-planning.md#the-release-on-100-machines) shows what limits them.

### One machine with idle mirrors

`package-storm run pool work --seed SEED --machines 1 --link-rate RATE --min-round-trip 20ms --max-round-trip 20ms --settle-time 1s` fetches 32 to 34 MB on 2 cores.
The targets are 2 and 1.4 times the speed of `--stock-apt` at 100 and 300 Mbit/s, and at most 5% more time than with `--peer-flag=--deltas=off`.
Cells are seconds for the seeds 9501, 9502 and 9503, one run each of commit aff1ad457. The host was busy, which slows rebuilds more than downloads.

| Link, client | Stock apt | `off` | `auto` | Speed against stock apt | Time against `off` |
|---|---|---|---|---|---|
| 100 Mbit/s, installation | 3.22, 3.39, 3.07 | 3.54, 3.76, 3.53 | 1.82, 2.60, 2.41 | **1.3 to 1.8** | -49 to -31% |
| 300 Mbit/s, installation | 1.53, 1.58, 1.47 | 1.82, 1.89, 1.72 | 2.26, 1.58, 1.19 | **0.7 to 1.2** | -31 to **+24%** |
| 1 Gbit/s, installation | 1.43, 1.28, 1.15 | 1.07, 0.95, 1.00 | 1.15, 1.18, 1.00 | 1.1 to 1.2 | 0 to **+24%** |
| 1 Gbit/s, download | | 1.00, 1.00, 0.97 | 1.09, 0.98, 1.05 | | -2 to **+9%** |

All these times end before dpkg.

[The journal](delta-planning.md#earlier-figures) has earlier figures for `--build-deltas`, which missed both targets of the installation, for dpkg's own time, and for a simulation of 5,000 peers.
