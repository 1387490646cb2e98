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
