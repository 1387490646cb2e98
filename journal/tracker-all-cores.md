# A tracker on all cores, and under overload

[tracker-cpu](tracker-cpu.md) continues this.

## Problem

One goroutine applied every announce under one mutex, overload was a FIFO queue, and the capacity guide rested on a workload of two
announces per upgrade. The generator now replays recorded traffic ([fewer-announces](fewer-announces.md)). Targets: 10,000 upgrades a second on 8 cores with a p99 under
200 ms, 24 kB per peer, a p99 of 500 ms while one of three trackers fails under 200,000 peers, and 15 half-loaded trackers for a million.

Unless stated, a figure is one run on an otherwise idle virtual machine with 32 AMD EPYC cores. [capacity.md](../docs/guides/capacity.md) has the commands.

| Baseline (10fd2f22), one tracker | p99 of awaited announces | Peak memory per peer | CPU per upgrade | Announces; contacts |
|---|---|---|---|---|
| 1,000 upgrades/s | 23 ms | 40 kB | 4.4 ms | 20; 101 |
| 2,000 upgrades/s | 436 ms | 40 kB | 4.3 ms | 20; 113 |

With 200,000 peers and a killed tracker, the baseline's run ended when the generator ran out of file descriptors.

## Roofline

8 cores give 800 µs per upgrade at 10,000 a second. In its first 10 s an upgrade causes about 6 reads, 20 writes (15 of them connect requests) and a cover
over some 300 candidates. At 12 µs for a write with its TLS record, 15 µs for a read with its wake-up, and 250 µs for the table, that is 580 µs before
garbage collection. So the target needs the tracker within a third of its roofline, on cores that are threads of a shared host.

## Parallelism

| Option | Result |
|---|---|
| One table per core, linked like trackers | Not built. It multiplies the samples and the replication by the core count. |
| Shards by file, each with a goroutine | Not built. An announce has about 40 files, so it would visit every shard, and its cover needs all of them. |
| **A lock for each file and each peer** | Chosen. The connection's goroutine does the work, and the job queue and the outbox are gone. |

Every announce needs the popular files, so a cover copies their samples (2 kB) and weighs the members without the lock. A peer's description is an immutable
value behind an atomic pointer. Grants for other peers are sent after all locks are released. Sequential calls stay deterministic, so the simulator is unchanged:
over 60 seeds of a small storm, p50, p99 and server bytes moved by 0.1, 0.2 and 1.3%. Mutexes take under 2% of a profile.

## Attempts at 10,000 upgrades a second

| Attempt | Result with 100,000 peers |
|---|---|
| 1. Locks per file, fewer announces, shedding | **Collapse**: p99 44 s, 39,531 announces unanswered, 83,389 peers without a tracker, 5.3 GB. The table was 20% of the time, garbage collection 25%, and yamux, the generator's multiplexer, over 13%. |
| 2. A plain multiplexer; overlapped cache misses in a cover; no timer change per read; half the sources when busy; the backlog in front of the table | No collapse: every announce answered, no peer without a tracker, 2.8 GB, but p99 13.5 s. At 7,000 a second, 0.9 s. |
| 3. No pending timer is moved forward; two errors of the measurement corrected | p50 1.2 ms, **p99 905 ms**, 2.3 GB, 1.5 ms of CPU per upgrade over 40 s. At 5,000 a second, 310 ms. |

The changes within an attempt were not measured separately.

- **The collapse.** The old tracker acknowledged queued announces, because its queue was in front of the table. Without that queue, the backlog stayed in the sockets, peers timed out
  after 2 s, and each added a handshake and its holdings. A semaphore alone does not help: goroutines that never block cannot fill it. A slot's holder now yields before it releases the slot,
  so readers and writers run first, and the backlog forms where it is acknowledged.
- **Timers.** The Go runtime scans a processor's whole timer heap when a pending timer is reset to a time that has come. A stream did that whenever a reply followed a delayed message,
  and the heap holds a read deadline for every connection. The scheduler took 11 s of a 12 s profile of attempt 2, about one core in eight.
- **Two errors of the measurement** in attempt 2: the peers connected so fast that their reachability tests were deferred into the storm, and shed relay requests counted as awaited.

| With attempt 3 | Target | Result | Attempt 1; 2 |
|---|---|---|---|
| Memory per peer | 24 kB | 22.3 and 23.4 kB; 24.2 with 19,000 sockets | |
| 3 x 6 cores, 200,000 peers, one killed: p99 | 500 ms | **535 ms**; 139 ms with 5 x 4 cores | 17 s; 18 s, both with a saturated generator |
| All restarted: leases of held files | 0 | 0. Server bytes are not measured. | 0; 0 |
| 15 trackers, at an eighth of the size: load | 50% | **71%** in the busiest second, about 55% during the starts | ; 90% |

What remains is flat: a cover is a fifth of the time, writes, garbage collection and connect requests about a tenth each, and cache misses dominate all of them.
The tail at half load is probably garbage collection, which was not confirmed. Next: fewer connect requests, and pooled messages.

## Admission

| Signal of overload | Verdict |
|---|---|
| The wait for a slot | Misses it: the table is under half of the work |
| Runnable goroutines | Misses it: the runtime polls sockets only when it has nothing to run |
| **CPU time of the process, over 70% for 50 ms** | Chosen, together with the queue length, which shows a host that withholds cores. A garbage collection can trigger it, which delays a prefetch by a second. |

A busy tracker also gives waiting clients fewer contacts. A cap of 8 sources did not change the reference storm (400 peers, 4 seeds: p99 21.6 → 21.4 s), but cost
the storm with a 75 MB file 8% (56.1 → 60.4 s). So the count is halved instead, which leaves that file 16; this was not simulated.

Recovery counts only peers that say they have lost a connection. Counting all new ones would have kept a single restarted tracker from leasing for the minutes in which
peers return to it. Origin access resumes after 5 s regardless: without it, a restart in a storm would leave the new files without any source but the fallback.

## Memory

A connected peer had 13.3 kB of heap and 5 to 6.5 kB of stack: 1.9 kB of AES-GCM state, 1.5 kB of certificate, 1.1 kB of TLS buffers, 1.3 kB in the table, and 2.4 kB in yamux.

| Change | Gain per peer |
|---|---|
| The heap grows by 50%, not 100% | About 6 kB (computed) |
| One `tls.Config` for all connections; no context for each | 0.65 and 0.9 kB (heap profile) |
| An idle connection blocks in a shallower call | Stacks 6.6 → 4.7 kB |

Not done: clearing the certificate, which `crypto/tls` forbids; and epoll instead of a goroutine per connection (5 kB), which the multiplexed measurement could not show.

## Replication

A tracker receives the changes of at most 32 members per sample, however many trackers there are. Two costs did grow with trackers or peers:

- A connect request for a remote peer described its sender to *all* trackers until it left. It now carries the description to one tracker, which does not keep it. Trackers of f16bded
  apply the same three fields in order: with one of them among three, 4,699 of 4,699 requests arrived, and each file was leased once.
- A cover looked up each neighbor in the map of every tracker. It now needs no look-up.

With three trackers, link bytes are unchanged (224 and 222 per peer, at 15,000 peers). A tracker's share was 9.8 MB with 3 trackers and 200,000 peers, and 5.7 MB with 15 and 125,000.
**The sum over all trackers still grows with their number.** Keeping a file at three trackers, which the others ask, was estimated and not built: among a million peers nearly every tracker has requesters for nearly every file, so the
answers for 900 rare files (135,000 requests with 16 members each) would exceed the 1.2 million updates that they replace, and each would split a cover into several replies.
