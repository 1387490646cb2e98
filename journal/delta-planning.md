# Dividing an upgrade between processor and network

## Problem

A core rebuilds 1 to 2 MB of package per second, and a machine's downlink carries 3.5. A machine seven generations behind
needs over 200 MB. An earlier, discarded implementation chose for each package, and reached 0.50 to 0.60 of b9e6a2a's p99.

## Method

Variants ran with 30 peers in namespaces on an idle 8-core machine. A replaced worker slept for a part's cost, at about
2.4 MB/s, and copied the right bytes. Each figure is one run, as p50 / p99 in seconds. b9e6a2a took 74.3 / 127.0 on seed 2.

| Variant | Seed 1 | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|---|
| A delta's priority ignores the rebuilds that follow it | 21.4 / 48.7 | 19.3 / 49.6 | 23.5 / 68.3 | 23.3 / 30.7 |
| **They count a quarter** | 22.1 / 44.3 | 20.1 / 47.5 | 23.0 / 62.5 | 21.6 / 29.4 |
| They count in full | 23.9 / 43.6 | 23.7 / 44.6 | 27.9 / 60.7 | 23.0 / 30.6 |
| In full, and the first second downloads whole packages instead of deltas | 23.0 / 44.5 | 22.9 / 46.6 | 24.9 / 62.2 | 21.2 / 32.8 |

## The request window

A swarm delivers all requested pieces in any order, so all parts complete together. With only a window of 8 MiB, the
slowest machine's workers were mostly idle for 18 s: that much of the best deltas stands for over 100 MB of packages.
With the priority above and a limit of 3 s of work for each worker and package, both were busy after about 6 s.

Without any window or priority, whole packages starved the deltas: the two slowest machines downloaded 98 to 100% of their
bytes, and the p99 was 99 s against 44 s (seed 1, loaded host).

In the planner's model, a processor 20 times slower than assumed made an upgrade 20% slower than whole files, because all
deltas arrived before the first part ended. Counting overdue parts as evidence, and requesting few deltas until a part has ended, left 5 to 7%.

## A wrong decision: measuring an unknown link with deltas

A request for a whole package makes the origin send it, so starting with deltas looked safer for storms. The table shows no
gain, but I kept it because three runs at 100 Mbit/s favored it. With 30 to 40 runs of each case on 2-core machines, it lost everywhere:

| One machine, 33 MB, median | `off` | Deltas first | Bytes |
|---|---|---|---|
| 1 Gbit/s | 0.68 s | 0.89 s | 113% |
| 1 Gbit/s, 20 ms | 1.45 s | 1.65 s | 109% |
| 100 Mbit/s, 20 ms | 3.50 s | 3.66 s | 106% |
| The same, one core shared with a busy loop | 3.68 s | 3.91 s | 107% |
| The same, two cores, all installed files deleted | 3.49 s | 4.01 s | 115% |

The peer now starts with whole packages, and requests no delta on a fast link (5c2ffa5). docs/internals/deltas.md has those
results, from a loaded host. The 100-machine storms were not repeated afterward.

## On 100 machines

The p99 was 0.51 to 0.58 of b9e6a2a's, no better than the earlier implementation's, although this workload has kernels and LibreOffice.
The sleeping worker had predicted 0.37. Real parts took 2 to 4.7 times their predicted cost on these machines, whose cores
also ran the tunnels. The slowest machines of seed 11 kept both workers busy, filled their downlinks for the last 25 s, and received 72 to 89% of their bytes.

Their traces showed kernel parts of 24 MB that started too late to finish. Commit 2a95ef4 starts costly parts first, downloads a
running part last, and fits the cost to 61 measured parts. On seed 11 the maximum fell from 75.4 to 70.3 s, but the p50 rose from
26.9 to 30.0 s and the p99 from 61.5 to 67.9 s, in one run each. It is reverted.

Not tried:

- One long-lived worker that reuses its buffers. In those traces, small parts were further above their cost than large ones,
  and each package now starts a process and touches fresh memory.
- Smaller parts for kernel modules. A part yields no output until all its modules are compressed.
- Checking dpkg's file list before requesting a delta, for machines whose installed files are missing.

## A delta after an undone withdrawal

A withdrawal deletes every copy of a package's delta, so after `withdraw --undo` the index listed a file that nobody had.
In a walk through the guides, the origin reported a lost file, and two downloads waited 3 and 6 s for it.
The origin now builds a lost delta again and stores it under its old numbers. Peers still wait during that build.

Two designs were rejected without a trial. If the delta stays withdrawn, every chain through that version breaks, because a new
build has the same hash. A generation that retires the delta needs a tracker majority, and after a restart an operator's publish.

## Where the time goes in the real-package storm

Sixteen machines fill one host, and each has six times its share of the servers. The question for 100 separate machines was whether the ratios to
f16bded hold when the peers' uplinks carry the storm. Seed 9453 was chosen as the first from 9450 with a kernel. The machines had 2 cores, of which tunnels
took 0.3 to 0.7, and round trips of 40 to 150 ms. Cells are seconds from each machine's start, at 50% / 90% / the last machine.

| | f16bded | Installation | Download only |
|---|---|---|---|
| Lists refreshed | 0.5 / 0.6 / 1.2 | 0.6 / 0.8 / 1.3 | 0.6 / 0.8 / 3.3 |
| Downloaded | 23.5 / 47.8 / 77.4 | 8.0 / 24.1 / 35.9 | 19.7 / 33.6 / 44.4 |
| Finished | 28.5 / 51.4 / 78.3 | 9.3 / 29.5 / 37.7 | 23.6 / 35.2 / 45.1 |
| Limit of a machine: its CPU time over 2 cores, or its bytes over its downlink | 12.9 / 29.9 / 46.9 | 1.7 / 15.2 / 28.2 | 12.4 / 22.5 / 33.9 |
| Limit of the swarm: all received bytes over all uplinks, 59 MB/s | 50 | 22 | 33 |
| Until 90%: computing; transfer; disk | 59%; 1%; 0% | 36%; 3%; 1% | 67%; 0%; 0% |
| Waiting for lists; for data | 2%; 38% | 6%; 54% | 3%; 29% |

A sample of 0.1 s counts as computing above 0.75 cores, else as transfer above half of the downlink, else as disk if a thread is blocked. apt's own time counts as waiting.

- **The last ones have more work.** They lag 5 to 7 generations and need a kernel. In its last 20 s such a machine fills its downlink, and uses the 1.2 cores that the tunnels leave.
- **The median machine waits for uplinks**, which are full. In a download-only run it got 0.2 to 0.4 MB/s. The 13 machines with over 100 MB took 1,400 of all 2,080 MB.

### What the first timelines showed

With 16 machines and seed 11, both kinds of machine left their cores idle for the first 6 to 8 s:

1. The first second requested every package whole, and the deltas then started with another round trip to the tracker.
2. A whole upgrade's deltas fit the window of 8 MiB, so they completed together.
3. A kernel's first part is its image, with 13.6 of the 24 MB of delta. The four parts with modules came after it.

| One run each; p50 / p99 in s, received share, servers' MB | Installation | Download only |
|---|---|---|
| **16 machines, seed 11, the earlier codec** | | |
| Before | 10.2 / 32.8, 20%, 37 (shared host) | 16.1 / 38.9, 25%, 54 |
| Small probe, window of 1 MiB or 3 s, parts ordered by ratio | 10.4 / 25.4, 14%, 33 | 16.0 / 40.0, 28%, 61 |
| The same with 2 MiB or 5 s, for deltas only | | 17.4 / 34.2, 24%, 50 |
| **100 machines, seed 9453** | | |
| f16bded, which treats both clients alike | 28.5 / 67.0, 42%, 144 | 29.1 / 64.5, 41%, 103 |
| The window is also a quarter of the missing deltas (8cd0ab46) | 8.3 / 38.7, 18%, 57 | 27.0 / 51.9, 31%, 133 |
| A job returns its process before the next one starts | 9.5 / 41.4, 20%, 69 | |
| One kernel part on both cores; assigned parts first (445cacd2) | 9.3 / 36.2, 20%, 50 | 23.6 / 44.4, 30%, 98 |

- The three changes of the second row were not measured apart. The window of 1 MiB held a lagging machine at 0.2 MB/s for 10 s, because its three packages had slow sources.
- The window starts the cores at second 2, but **with 16 machines the median did not move**: its last delta still arrives at second 14.
- Returning the process early shows no gain. The last row was designed from this seed's timelines, so the seed is no longer untuned.
- Starting plain packages in apt's order gave 1.42 and 1.44 s instead of 1.56 and 1.43 at 100 Mbit/s, and 1.16 and 1.14 instead of 1.20 and 1.27 at 300.
- On a busy host the pinned workers got 0.4 cores each, and the same storm took 1.6 times as long. Those runs were discarded.

### What stands in the way

- **An installation's p99, 0.55.** A kernel costs 36 CPU s and a downlink carries 3.5 MB/s. With 1.2 cores, both together need about 25 s for it and the other packages.
  The first 6 to 8 s pass before its first part's delta has arrived from full uplinks. Without the tunnels the cores would be 1.6 times as fast.
- **The download's p50, 0.82.** The median machine needs 12 s of both cores, and gets its 5 MB in 20 s. Ranking the lagging machines' whole packages below
  all deltas would trade the p99's margin for it. That was not tried.
- **One machine at 300 Mbit/s.** Its first delta arrives 0.4 s after the start, and the target leaves 0.55 s for 2.3 CPU s of patching, hashing and copying.
- **A rate that was measured too early.** An upgrade that started while its mirror synchronized measured the origin, assigned everything to the processor, and
  never measured again. At 1 Gbit/s a download took 3.7 to 16 s in five runs, and 1.2 to 14 s in four before these changes; f16bded took 1.2 s twice.
  After one burst of 8 MB/s the network now keeps its share, which gave 1.3 to 4.5 s. The storms were not repeated with that rule. The next section has the cause.

## The slow first measurement came from the origin's decline backoff

In the log of a slow run, both mirrors lacked the generation. The 26 packages under 1 MiB arrived within 0.45 s. The 7 larger ones
received no byte in the first second, and the planner measured 1 MB/s and assigned them to the processor.

After a miss, a download avoids the mirrors for 10 s. A small file then comes over the origin's HTTP interface, and a large one only through its session.
The peer subscribes to both kinds, and declines the offers of files that HTTP already delivers. Each decline doubled the origin's backoff for the
whole session, from 10 to 640 ms, and only an accepted piece reset it. That log suggests six declines, four of them for index files before the upgrade.

The origin now starts no backoff if the receiver already has the offered pieces and is the blob's only downloader. The planner is unchanged.

The real packages were not available for a repetition. The substitute had 4 packages of 1.5 to 4 MB and 20 of 60 kB, a mirror that lacked them,
and loopback without delay, on a busy host. Cells are the seconds of four downloads.

| | `--deltas=off` | `--deltas=auto` |
|---|---|---|
| Before | 0.61, 0.79, 1.01, 1.13 | 0.77, 0.78, 0.88, 1.23 |
| After | 0.25, 0.30, 0.35, 0.83 | 0.28, 0.51, 0.68, 1.22 |

f16bded has the same backoff, and took 1.7 s twice without deltas on a similar workload. A fast run of the benchmark may only mean that a mirror synchronized in time.
The slow runs that remain were not traced. The origin's session also starts with a credit of 32 KiB, which took 0.4 s to grow in one trace.
The planner still takes a silent source for a slow link.

## What a kernel's machine waits for

In the last run on 100 machines, the 13 slowest all needed a kernel. Their cores were idle for the first 6 to 8 s, and the downlinks of most of them for the last 3 to 6 s.
Traces of the plan, from 30 and 50 machines in namespaces with seed 11, showed five causes:

1. The deltas of three parts were requested at once. The first was complete after 12 s, with the other two.
2. The estimate for the kernel was 22 CPU s, and the rebuild takes 36. The processor got parts that the network then took over.
3. A part that was partly downloaded went back to the processor, with 22 MB missing and a delta of 11. In the model that also happened with 4 MB missing.
4. The kernel's patch kept the priority of its first request, which assumed a plain rebuild of 2 to 6 s. Behind whole parts, 1.4 MB took over 12 s.
5. Nearly complete plain deltas counted in full toward the window, so the link ran at a third of its rate for 5 s, and the measured rate fell with it.

The host had a load of 150 to 380, so I compared variants in a model: the real planner, the kernel's real parts, 25 to 135 MB of plain packages, and a link that
reaches its rate after 7 to 14 s. It has no priorities between machines, so it cannot show cause 4. Cells are the mean wait and the 85th percentile in seconds, and MB.

| Variant, 100 draws | Installation |
|---|---|
| Before | 29.1 / 33.0, 58 |
| The measured cost (2) | 29.4 / 33.1, 57 |
| One part's delta at a time (1) | 29.5 / 32.8, 57 |
| No delta for a smaller remainder (3) | 28.8 / 31.6, 60 |
| These three | 28.5 / 30.8, 55 |
| **These, and only missing bytes in the window (5)** | 28.5 / 30.8, 56 |
| Not kept: the three, and no further delta while a part waits for the workers | 28.4 / 30.2, 52 |
| Not kept: that, and the network helps after 15 s instead of 30 | 26.5 / 30.2, 64 |
| Not kept: that without the 15 s, and kernel parts before plain packages | 28.3 / 30.4, 53 |

- Causes 1 and 2 gain nothing alone, and the model shows no gain for cause 5, which only the traces support.
- Holding deltas back left a real machine's link idle for 4 s with a stale rate. Helping earlier takes bytes from full uplinks, and does not move the slowest machines.
- With 40 draws, never assigning a part whose delta is over half its size gave 29.6 s instead of 29.4, with 13% more bytes.
- The kept variant changes a kernel's download-only wait from 38.9 to 37.3 s, with 77 instead of 71 MB. Without a kernel it changes neither client by more than 1%.

Real runs with 30 machines, one after another, followed the host's load: the four machines with over 100 MB took 34.2, 36.6 and 29.6 s before, and 32.6 and 32.0 s after.
Two pairs therefore ran at the same time. Cells are before / after.

| Pair | p50, s | Mean of those four, s | Maximum, s | Received | Servers, MB |
|---|---|---|---|---|---|
| 1 | 15.7 / 16.8 | 41.9 / 41.1 | 49.4 / 43.9 | 30.7 / 29.7% | 57 / 77 |
| 2 | 16.2 / 17.4 | 36.0 / 34.3 | 42.9 / 36.9 | 28.3 / 26.9% | 47 / 75 |

The median and the servers pay for the maximum; in the sequential runs the servers sent 34 to 57 MB before, and 52 and 57 after. A download-only pair saturated the host:
its medians were over 60 s, and its maximum was 102 s before and 120 s after, on a machine whose peer received nothing for its first 8 s.

## The 1 Gbit/s case

With seed 9451 and the download client, five runs each on a loaded host: where the mirror had synchronized, `auto` took 1.30 and 1.42 s and `off` 1.08 and 1.15.
Where the origin supplied the files, `auto` took 2.04 to 2.61 s and `off` 2.31 to 2.88. The earlier "four times as slow" had compared the origin with a mirror, and included the backoff.

The planner's own fault remains. After a mirror had sent 300 kB/s for 2.5 s and then became fast, an upgrade took 14.5 s, with f16bded 19.4 s, and with stock apt 2.7 s.
An idle link is never measured again. A probe of 1 MiB for each upgrade would cost a storm's median machine 3 points of its bytes, from servers, so it is an expected failure instead.

## The release on 100 machines

The question for separate machines: do the final planner's ratios to f16bded hold on seeds that nothing was tuned on? One host has the cores for 16 machines, and
gives each six times its share of the servers. It needs 100 machines with 2 cores and 3 servers. Seeds 9501 to 9503 were fixed in advance. None of them has a kernel,
which is the case that missed, so 9506 is added as the next seed that has one.

[The results](measurements-of-0.3.0.md#real-packages) have one run of each case. The installation's p99 met its target on all four seeds, with 0.47 for the kernel's.
The earlier 0.55 was on another seed, and the planner before the five changes did not run here, so **these runs do not show how much those changes gained**.

| Seconds: the median machine's wait / the median limit of cores and downlink | 9502 | 9506 |
|---|---|---|
| Installation | 18.7 / 2.6 | 16.0 / 1.8 |
| Download only | 36.5 / 16.4 | 27.2 / 8.8 |

- **The installation's median missed with the kernel, 0.56.** Machines waited for data for 64% of the time, and one without lag took 35 s. The higher priority of a kernel's deltas
  cost the median 7% in the pairs above, so it may be half of this miss. Nothing was tried against it.
- The three slowest installations of that seed received about 60 to 70 MB in 40 s, half of what their downlinks carry, and used 37 to 48 CPU s.
- **The download's median, 0.73 to 0.95, and its bytes, 29 to 35%.** The slowest machines compute for most of their wait and receive 40 to 90% of their bytes, from the uplinks on which the median machine waits.

## Earlier figures

These are from before the five changes, and were in the manual.

### The storm

With 100 machines, an installation's median wait is 0.32 of release 0.2.1's, and its p99 **0.55**. With `--download-only` they are **0.82** and 0.68.
The targets are 0.5 and 0.5, 0.75 and 0.9, at most 25% of the package bytes, and no more server bytes. **Bold** figures miss them.
The report also has each phase's times.

Each row is one run, with prepared deltas unless stated. Release 0.2.1 delivers the same files to both clients.

| Version, client | p50, s | p99, s | Received / package bytes | Servers, MB | CPU per peer, s | Peak memory, MB | Publish, s |
|---|---|---|---|---|---|---|---|
| *100 machines, seed 9453; whole files need 81 s* | | | | | | | |
| 0.2.1, installation | 28.5 | 67.0 | 42% | 144 | 28.7 | 481 | 0.9 |
| 0.2.1, download | 29.1 | 64.5 | 41% | 103 | 29.1 | 527 | 1.1 |
| Installation | 9.3 | **36.2** | 20% | 50 | 6.9 | 250 | 1.2 |
| Download | **23.6** | 44.4 | **30%** | 98 | 25.8 | 449 | 1.3 |
| *16 machines, seed 9450* | | | | | | | |
| 0.2.1, installation | 16.8 | 46.7 | 38% | 103 | 28.2 | 351 | 0.6 |
| Installation | 5.8 | 17.5 | 13% | 22 | 3.8 | 196 | 0.8 |
| Download | 12.2 | 35.0 | **29%** | 59 | 24.5 | 392 | 0.7 |
| Installation, `--build-deltas` | **12.1** | **25.7** | 18% | 64 | 4.0 | 216 | 0.6 |

The 100 machines were virtual ones with 2 cores of an AMD EPYC, of which network tunnels took up to 0.7; processors and tunnels vary between machines and runs.
Their history has a kernel, whose compressed modules must be rebuilt exactly, and one rule of the planner was designed on that seed.
The 16 ran on an idle AMD EPYC with 32 cores, with a seed that was not tuned on and has no kernel. Their p99 is the maximum.

### One machine with idle mirrors

`package-storm run --machines 1 --link-rate RATE --min-round-trip 20ms --max-round-trip 20ms` fetches 33 to 36 MB on 2 cores.
The targets are 2 and 1.4 times the speed of `--stock-apt` at 100 and 300 Mbit/s, and at most 5% more time than with `--deltas off`.
Each figure is one run, in seconds: on the idle host with seed 9451, and on a shared one with seed 9453 and in the last row.

| Link, client | Seed | Reference | `auto` | Result |
|---|---|---|---|---|
| 100 Mbit/s, installation | 9451 | Stock apt: 3.73 | 1.81, 1.86 | 2.0 times as fast |
| | 9453 | Stock apt: 3.13, 3.18 | 2.45, 2.60 | **1.25 times as fast** |
| 300 Mbit/s, installation | 9451 | Stock apt: 1.83 | 1.73, 1.95 | **1.0 times as fast** |
| | 9453 | Stock apt: 1.56, 1.62 | 1.16, 1.43 | **1.2 times as fast** |
| 1 Gbit/s, installation | 9451 | `off`: 2.24, 2.29 | 1.08, 1.78 | Faster |
| | 9453 | `off`: 0.98, 1.11 | 1.11, 1.21 | **11% slower** |
| 1 Gbit/s, download | 9453 | `off`: 0.85, 1.07 | 0.96, 1.13 | **9% slower** |
| | 9451 | `off`: 1.11 | 1.3 to 4.5 (5 runs) | **Up to 4 times as slow** |

Seed 9451 starts 0.2 s after the publish, when the mirrors may still be synchronizing.

These times end before dpkg. In a Debian 13 chroot on 2 cores, `dpkg -i` of 44 such packages with 32 MB took 18 to 23 s from published files and 18 to 22 s
from plain ones, in three runs each on a busy, shared disk. Its user time was 2.6 to 2.9 s and 1.5 to 1.6 s.

### Simulation

With seed 41, all 5,000 upgrades finished, with a p50 of 13.6 s and a p99 of 38.0 s; the bound for whole files is 25.7 s. The servers sent 0.9 GB for a demand of 95 GB.
