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

## Not measured

100,000 connections on one tracker, and 200,000 on three. Every available machine had a hard
limit of 20,000 file descriptors per process, and raising it was refused. Memory extrapolates to
3.9 GB against a target of 4 GB, which is no margin. In the profile, a connection had an 8 KiB
goroutine stack and about 10 kB of live heap, half of it TLS state; garbage collection doubles the sum.
