# Goroutines for each session, woken by a poller

## Problem

With [session-polling.md](session-polling.md), one goroutine read all sessions, ran the scheduler and read pieces from the
disk, partly with raw system calls. One blocked read or rename stopped every session. A frame that had to wait changed its
owner and was replayed. The poller's goal, 1,000 peers on one host, no longer applied.

## Options

`storm --peers 250 --seed 501 --round-trip 40ms,150ms` on an idle machine with 32 cores. The first two rows are three
alternating runs with the same scheduler. The others are single runs with a later scheduler, so only they compare with each other.

| Design | Commit | Peers' CPU seconds | p50, s | p99, s |
|---|---|---|---|---|
| One polling goroutine, already without raw disk calls | 3486d47 | 173 to 194 | 18.0 to 18.6 | 24.0 to 24.5 |
| A reader and a writer for each session; the loop runs 50 times per second | 4031e5d | 356 to 385 | 18.6 to 19.9 | 24.9 to 25.2 |
| + raw socket calls | ec98a3e | invalid: the machine waited for its host | | |
| The same with a timer slack of 1 ms | ec98a3e | 234 | 19.1 | 24.6 |
| **Readers and writers that a poller wakes** | eb10be9 | 245 | 18.6 | 24.2 |
| The same with a timer slack of 1 ms | eb10be9 | 207 | 18.8 | 24.2 |

No peer exceeded 49 MB. Raw socket calls alone saved 12 and 14% in two simultaneous pairs of 40-peer storms on a saturated host.

The guess was that batching the loop and the writes would recover most of the cost. It did not, because the runtime's
poller still wakes the process for each packet. Nobody would notice 0.8 CPU seconds for each upgrade. But the p99 rose by 3.5%
and the longest wait by 9%, outside the range of the runs, and many peers on one host saturate it sooner. Whether
the longer waits come from the shared host or from the loss of the kernel's receive timestamps was not separated.

## Decision

The poller stays, but only decides when goroutines wake. `Read` and `Write` block as usual, so no frame changes its owner,
and the loop makes no disk call. A reader looks up subscribed files before it posts the message.

Half of the remaining context switches are the runtime's monitor thread, which polls every 20 µs after an ordinary system call.
The timer slack slows it. A process cannot set that for this thread without privileges or a second `exec`, so it is not used.

Key blocks ([aging.md](aging.md)) were removed. They saved 2 bytes for each key above 2^28. A released peer uses them only
after its neighbor has offered to.

## Fast links

`fast-link` moves 1 GB between two peers; nginx needs 0.8 to 0.9 s, and the goal was twice that. **The goal is missed.**
Four SHA-256 passes are 38% of the CPU time: at the upload, at the receipt, for the whole file and in the gateway.

| Version | Cores for each peer | Host | Seconds | CPU seconds |
|---|---|---|---|---|
| ec98a3e | 2 | idle | 3.3 | 5.9 |
| The same without mirror requests | 2 | idle | 2.5, 2.7 | 5.3, 5.8 |
| eb10be9, which hashes 256 KiB pieces in parallel | 2 | idle | 3.9 | 6.6 |
| The same without mirror requests | 2 | idle | 2.7, 2.8 | 6.3, 6.5 |
| + release of overtaken server requests | 8 | 76 to 86% busy | 2.9, 3.9 | 9.5, 9.8 |
| The same without pacing | 8 | 62 and 88% busy | 1.6, 3.2 | 8.8, 8.9 |

- The benchmark gives a peer two cores, and the receiver does about three quarters of the work. Parallel hashing gains nothing
  there, so sessions use it only from three cores on. Its own gain with more cores was not measured.
- A slow mirror held single pieces for seconds, and with them the gateway and the whole-file hash. Other sources may now
  deliver a request's pieces once the download has advanced by 16 times its size, and by at least 16 MiB.
- The pacer took about a second to reach 400 MB/s. Accepting delay samples that follow short bursts showed no gain on the busy host.
