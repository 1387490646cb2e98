# Answering 5,000 announces per second

## Problem

The target is 50,000 announces in 10 s at a p99 under 200 ms. The source table is one state
machine under one lock, so an announce may take at most 200 µs of serial time. The first
version took 405 µs.

## Serial time

`BenchmarkTableAnnounce`: 100,000 peers, 44 files per announce. One run each, on a busy 32-core machine.

| Version | µs per announce |
|---|---|
| Weigh every visible member of every sample, up to 96 per file | 405 |
| Each file draws twice its source count plus 4 candidates | 229 |
| Scarce files draw first, fewer spares, and popular files reuse their candidates | 168 |

That left no time for encoding and for about 28 connect requests per announce.

## Parallelism

| Option | Result |
|---|---|
| One table per core, linked like trackers | Not built: it multiplies the samples and the link traffic by the core count. |
| Apply queued announces in order, then compute their covers in parallel | Chosen. A cover only reads the table, results stay deterministic, and an idle tracker starts no worker. |

With it, `pkgswarm-bench tracker --peers 19000` on the busy machine had a p99 of 241, 667 and 1,113 ms,
and collapsed in two further runs (10,449 and 35,550 announces unanswered). Once replies took over 2 s,
peers took the tracker for dead, reconnected and announced all their files again. A busy tracker
now acknowledges an announce after 0.5 s. Relaying connect requests was a quarter of the serial
time in the profile, so encoding and queueing moved to a goroutine outside the lock. These two
changes were not measured separately.

On three idle 8-core virtual machines, one run each, with the generator on the same cores:

| Change | p99, ms | Writes per upgrade |
|---|---|---|
| The above | 706, 294, 917 | 9.4, 10.3, 8.3 |
| The generator collects garbage less often; same tracker | 212, 8, 54 | 9.9, 10.7, 9.0 |
| Connect requests batched for 40 ms instead of 10 ms | 134, 8, 63 | 6.6, 7.3, 6.1 |

So most of the remaining tail had come from the generator.

## 100,000 and 200,000 peers

Every available machine had a hard limit of 20,000 file descriptors per process, so nothing above
19,000 kernel sockets is measured. All runs here are single ones on a busy machine.

| Transport | Result |
|---|---|
| Trackers inside the generator, over `net.Pipe` | 100,000 peers: p99 732 ms; 1.87 GB live, of which 0.79 GB were stacks. With 200,000 the shared heap took 4 to 12 s to collect, and the run did not finish. Rejected: it measures the generator. |
| Tracker processes, yamux streams over 32 Unix sockets | Chosen. [capacity.md](../docs/guides/capacity.md) has the figures. |

The profiles led to these changes. Their gains were not measured separately.

| Finding | Change |
|---|---|
| An idle connection kept an 8 KiB stack. | A new goroutine for each message. The peak with 19,000 sockets was 733 MB, against 774 to 793 MB before. |
| Registering a peer's 255 held keys took about 240 µs of serial time, mostly cache misses in full samples. | One in eight surplus holders enters a full sample. |
| After any departure, the next look-up of a file dereferenced all of its members. | A table of departures by peer tag filters them first. |
| A reconnection costs about 1 ms of CPU time, so 67,000 within 4 s need over 7 cores on each survivor. | The tracker reports its peer count, and idle peers fail over at 2,000 per second. |

A wrong guess: three runs with a killed tracker never ended, which looked like a reconnection storm.
It was the generator. In a failed yamux session every reader spins until the session closes its stream.

**Still missed:** after the kill at 200,000 peers, 13 and 29% of the announces had no complete reply
within 8 s. A survivor used 4.1 of its 6 cores, 39% of that for handshakes, and its table was busy only 40% of
the time. The cause is not known. One guess was a convoy on the table's mutex, which each new connection takes
from its own goroutine. Passing registrations through the job queue left 30% unanswered instead of 29%, and
peers found no tracker 17,893 times, so it was dropped. Next, repeat on an idle machine and profile the
generator, which performs the other half of every handshake.

## Removing a tracker

The first end-to-end test of `roster remove-tracker` failed. States were pushed only to the trackers of the
new roster, so the removed one kept its peers and never gave them another head. Pushing once to the old
roster would miss a partitioned tracker, so every tracker now exchanges states every 10 s.

## The failover on an idle machine

The same kill at 200,000 peers, with seed 23 and no other work on the machine, answered every announce
(p99 3.4 s) and leased 1.00 copies. So the miss above probably came from the saturated host.

## Origin access for every request

Once origin access no longer needed a mirror miss, every request for a file without holders built a list of its waiting
downloaders. That took 2.6 to 3.4 s of the table's goroutine, which b9e6a2a already keeps busy for 9.4 to 10.3 s of a 12 s profile.
The list is now built only if a slot is free. `BenchmarkCapacity/peers=100000` on an idle 32-core machine, seeds 23, 24 and 25:

| Version | p50, ms | p99, ms |
|---|---|---|
| b9e6a2a | 2.2, 8.4, 2.4 | 130, 373, 106 |
| d5c14c6 | 72, 850, 87 | 286, 1,266, 322 |
| **2f79a22** | 32, 3.0, 2.8 | 410, 183, 128 |

The first two rows alternated, with the profiler on. The last ran later, without it. Three more runs before the fix had a p99 of 1.0 to 1.9 s.
