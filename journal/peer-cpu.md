# CPU and memory on the data path

A peer used about 1.3 CPU seconds in a storm. For 1,000 peers on 32 cores the goal
was 0.5. These changes reached 0.85 to 0.9. [session-polling.md](session-polling.md) continues from there.

Storm figures are sums over the peers of `pkgswarm-bench storm --peers 40` (seed 1,
9.3 MB per peer, `GOMAXPROCS=2`) on a virtual machine that other work saturated.
Each is one run. The unchanged code measured 46 to 63 s, so differences of a few
seconds are noise.

## Problem

`perf` showed 19% in the Go runtime's monitor thread (`sysmon`), 15% in the goroutine
scheduler, 12% in opening, reading and writing files, and only 7% in SHA-256.

- A frame passed from a reader to the event loop to a writer. Each step woke a thread.
- Any ordinary system call in an idle process wakes `sysmon`, which then polls every
  20 µs. A runtime timer wakes it too.
- A 16 KiB piece and its header are two TLS records, which took two writes.

## Changes

These runs had `perf` attached, which adds to each context switch.

| Version (cumulative) | CPU seconds | Context switches |
|---|---|---|
| Start, two runs | 62.7, 58.5 | 903,000, 678,000 |
| Loop under a mutex on the reader's goroutine; one non-blocking write; timerfd; raw calls on dialed sockets | 48.4 | 553,000 |
| Raw calls for piece reads and writes | 46.1 | 529,000 |
| Runs of pieces in one read and one HTTP write; a waiter wakes only for its piece | 47.1 (the host stalled for 20 s) | 449,000 |
| Raw calls on accepted sockets and for `SO_RCVLOWAT`; no `utimensat` for each uploaded piece | 37.2, 38.7 | 297,000, 303,000 |
| The last row without raw piece I/O | 46.1 | 460,000 |

One ordinary call per wake-up brings back the whole cost of `sysmon`, so the raw
calls paid off only once the last ordinary one was gone.

Without `perf`, old and new at the same time: 52.7 against 36.2 s (p99 wait 29.1
against 27.9 s), and 57.1 against 33.9 s (that pair includes scheduler changes).

A raw call on a file occupies a processor and delays garbage collection while it
waits for the device, like a page fault in the mapped databases. `store.rawCallGate`
therefore allows one at a time, of at most 32 KiB, and pauses after a slow one.

## What did not help

| Attempt | CPU seconds |
|---|---|
| Unchanged, for comparison with the next three | 46.0 |
| `GOMAXPROCS=1` | 49.9 |
| Raw calls on dialed sockets alone | 52.8 |
| Both | 51.7 |
| Final code with a minimum offer of 64 instead of 32 KiB | 34.4 against 36.2 |

## What remains

The profile is flat: sending 10% (the testbed's forwarding runs inside that call),
`sysmon` 10%, polling 10%, the piece scheduler 10%, file calls 8%, SHA-256 7%,
Protocol Buffers 4%, garbage collection 4%. Halving it needs fewer frames per byte.

In the first 2.5 s of a storm, rebuilding `Packages` takes 17% of the peers' samples
and staging the catalog 14%. Each is about 2% of the whole storm, so no verification
pass was removed. The benchmark's own process takes 2.1 s for 40 peers.

## Two peers on an unshaped link

Time relative to stock apt, on a host that was 41 to 89% busy:

| | Start | These changes | Also a 50 ms rate meter in the uplink controller |
|---|---|---|---|
| `large-file` | 1.40 | 1.64, 1.24 | 1.27 |
| `small-files` | not measured | 1.33, 1.18 | 0.73, 0.70 |

The two peers' CPU for 2 GB fell from 22.8 s to between 15.2 and 19.0 s. Four SHA-256
passes are 36% of it: upload, receipt, whole file, and delivery to apt.

The controller limits its rate to twice a 0.5 s average, so a fast link needs seconds
to fill. Two schedulers on a modeled 300 MB/s link took 2.14 s for 30 MB, and 0.74 s
with the shorter meter.

## The origin's memory

The peak came from `publish`, not from the storm: the live heap was 60 to 80 MB while
patches were compressed with eight workers each, and under 10 MB in the storm. Now a
patch gets one worker for each 4 MiB of new content (at least two), import buffers are
pooled, and memory is returned after each publish. Together these lowered the peak
resident size from 179 to 184 MB to 111 to 120 MB.

## Timer slack

With [goroutines for each session](session-goroutines.md), `perf` on `storm --peers 60` showed:

| Part of the peers' CPU time, 0.9 s for 9 MB | Share |
|---|---|
| The runtime's scheduler: polling, and parking and waking threads | 17% |
| Session readers, with TLS, decoding and hashing | 16% |
| The runtime's monitor thread | 13% |
| Session writers, with the test bed's forwarding | 12% |
| The event loop; the poller | 10%; 5% |
| Writing and hashing files; the gateway | 6%; 3% |
| Rewriting `Packages`; staging the catalog; regenerating the retired list | 3%; 2%; 2% |
| Garbage collection; handshakes | 2%; 1% |

`perf` inflates context switches. Hashing, encryption and copying would take about 0.1 s ([session-polling.md](session-polling.md)).
Simultaneous runs of `storm --peers 40 --round-trip 40ms,150ms`, one each, on a busy host:

| Change | Peers' CPU seconds, without and with | Decision |
|---|---|---|
| `GOMAXPROCS=1` | 26.3, 25.2 | Not kept |
| A timer slack of 1 ms | 26.3, 22.8; with `GOMAXPROCS=1`, 22.2 | |
| The same, set by the peer, and a raw read of the boot clock before each upload | 36.6, 31.6 | Kept |
| Also the rebuild planner's timer at 250 instead of 25 ms | 31.6, 28.7 | Passed to the planner, for times without a rebuild |

The slack had been rejected because a process cannot set it for the monitor thread. `syscall.AllThreadsSyscall` can, but only without cgo, which the package
does not use. It also lengthens the runtime's other short sleeps, so fast transfers were checked: `fast-link` took 3.0 to 3.5 s without it and 3.1 to 3.4 s with it,
`small-files` 4.1 to 5.1 and 3.6 to 4.6 s.

**A storm still costs about ten times the bulk cost per byte.** What stands in the way is about 1,000 wake-ups with cold caches. Halving their rate saved 12% and cost 0.5 s of the median wait.

An idle peer still rewrites `Packages` at a new head: about 25 ms for 5,000 packages, so 0.3 s for 60,000 (extrapolated). A third is three SHA-256 passes, over the base, the result and its pieces.
A peer switches only with the verified indexes that it uses (P2), and verifies what it reads (P1), so neither the rewrite nor a pass was removed.
