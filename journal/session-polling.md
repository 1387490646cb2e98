# Polling all sessions from one goroutine

Superseded in part by [session-goroutines.md](session-goroutines.md).

## Problem

After the changes in [peer-cpu.md](peer-cpu.md), a peer used 0.92 CPU seconds in a storm.
The goal was 0.4. **The result is 0.53 to 0.62 at 250 peers, and 1,000 peers still saturate 32 cores.**

The profile was flat, so system calls were counted. For about 530 received pieces, a peer
made 2,400 sends and woke about 2,600 times. That is roughly 270 µs for each wake-up, whereas
two peers on an unshaped link need 90 µs together for 16 KiB. The likely cause is that 250
processes evict each other's caches; this was not confirmed with hardware counters.

Unless stated, figures are the peers' total for `storm --peers 250 --seed 1`, cut off after 20
or 22 s. Each is one run, on a host that other work kept up to 60% busy. That work disturbs the
waits more than the CPU times.

## Options

| Version | CPU seconds | p50, s | Received / needed |
|---|---|---|---|
| Start: one goroutine for each session | 229 | 14.9 | 1.139 |
| Trial: a patched Go runtime that polls every 20 ms | 191 | 15.2 | 1.114 |
| One polling goroutine, 50 polls per second; patch chains as overlays (with `perf`) | 172 | 15.1 | 1.123 |
| **Also Reno before connect, the key cache, early deletion of old apt indexes** | 132, 136, 155 | 15.0, 15.0, 16.1 | 1.12 |
| The last row without a limit on polls | 186, 188 | 15.1, 15.2 | 1.13 |

Other work saturated the host during the runs with 155 and 188 s.

The trial took ten minutes and showed that the scheduler tolerates the delay. It kept 6,500
`nanosleep` and `futex` calls, because each batch of ready goroutines woke a second thread.
The runtime's poller also wakes the process for every packet of a socket that it knows, even
without a reader. A session's descriptor is therefore duplicated, and the original closed.

- **Receive timestamps.** The poll adds up to 20 ms, and the uplink controller aims at a queue
  of 25 ms. Frames are applied at their `SO_TIMESTAMPNS` time. This was not measured by itself.
- **Few sessions are not limited.** With the limit on a single session, `small-files` took 1.18
  times as long as stock apt. Without it, 0.84.
- **Reno.** The profile showed `tcp_pace_kick` although sessions select Reno after the handshake.
  A socket that was established with BBR keeps its pacing timer. Sessions with the origin still do.
- **Patch chains.** A lagging peer wrote each intermediate version of `Packages`, which was 8% of
  the samples in the first 1.5 s. It now writes only the inserted bytes. The first version also
  wrote copies under 512 bytes, and spent 3% verifying the 16 KiB pieces around them.
- **Cost.** A write that blocked on the disk delayed the input of all sessions, until [write-behind.md](write-behind.md).

## What did not help

Pairs of simultaneous runs with 60 peers:

| Attempt | CPU seconds, unchanged and changed | Side effect |
|---|---|---|
| `GOMAXPROCS=1` | 28.4, 28.6 | |
| `GOGC=200` | 31.4, 31.8 | 7 MB more resident |
| Timer slack of 1 ms, to slow the runtime's monitor thread | 29.6, 29.8 | |
| 25 polls per second | 40.1, 35.2 | p50 0.5 s longer; not kept |

TLS handshakes are 2% of the samples at 250 peers and 6% at 500, and were left alone.

## 1,000 peers on one machine

`storm --peers 1000 --seed 41` completed every upgrade in 61 GB of memory, with a p50 of 37.7 s and
a p99 of 49.5 s against a limit of 16.8 s. The host was saturated for 43 s; other work used about 6 cores.
A peer was charged 0.97 CPU seconds, of which 31% were the kernel's network interrupts and 9% the
runtime's monitor thread. The idle counters still showed 6 to 13%, so only the round-trip criterion rejected the run as overloaded.

## What remains

The kernel needs about 0.35 CPU seconds per peer to emulate the links: a `tbf` timer, two hops
and TCP for each frame of 1,500 bytes (measured before the Reno change). For 1,000 peers that is 22
of 32 cores during a 16 s storm. Larger frames would be cheaper, but would hide header bytes and queueing.

A peer's first 2.5 s cost 0.12 CPU seconds: sessions and handshakes 35%, rebuilding and serving
`Packages` 20%, staging the catalog 11%, garbage collection 6%. No verification pass was removed.

## The floor, and further attempts

A profile of the whole host, `storm --peers 250 --seed 1` on 0cd539d, with `perf` attached and other work on half of the cores:

| Part | CPU seconds per peer |
|---|---|
| Kernel: link emulation and TCP in software interrupts, for 12,600 packets each way | 0.25, of which timers 0.10 |
| Waking and polling, about 900 times | 0.07 |
| Sending, receiving and TLS, without the interrupts | 0.08 |
| SHA-256: four passes over 8.7 MB and four over `Packages` | 0.04 |
| Everything else in the peer; no item exceeds 0.03 | 0.22 |
| The benchmark's own process | 0.02 |

Hashing, encryption (0.006), copying (0.03) and one warm pass of each packet through the kernel (about 0.04 by estimate) would
be 0.12 s. The rest is mostly cache misses after each wake-up: one small map look-up per ready socket took 0.5% of a peer's time.
The steady part of a storm needs about 30 ms per second and peer, and 32 cores offer 1,000 peers 32. The first two seconds need twice that,
because every peer switches at once. **1,000 peers therefore still saturate 32 cores.** 250 peers confined to 8 cores, of
which other work took a fifth, had a p50 of 31 s instead of 12.

Simultaneous runs on a busy host; the same code differs by about 3%:

| Attempt | Peers | The peers' CPU seconds, without and with | Decision |
|---|---|---|---|
| Transparent huge pages for the heap | 90 | 52.1, 48.8; 36.5, 33.8 | Not kept: 4 MB more resident, and a fresh install has 3 MB to spare |
| Profile-guided optimization | 90 | 36.5, 37.3 | Not kept |
| No raw system calls in handshakes and on the tracker connection | 120 | 54.7, 56.8; 54.0, 52.3; 72.9, 50.9 | Kept: 110 fewer lines. The 72.9 is unexplained. |
| A credit of at least 64 instead of 32 KiB | 120 | 65.4, 63.1; 73.6, 69.5; 82.1, 78.2 | Not kept; see [fresh-install-overhead.md](fresh-install-overhead.md) |

From 0cd539d to b55659d, which includes [write-behind.md](write-behind.md), the testbed's grouped frames
([benchmark-testbed.md](benchmark-testbed.md)) and all scheduler changes between them, with 110 peers on 10 cores each:

| Seed | The peers' CPU seconds | Software interrupts on those cores (partly included in the former) |
|---|---|---|
| 1 | 56.2, 45.5 | 33.0, 23.8 |
| 2 | 57.3, 51.2 | 39.9, 32.4 |
| 3 | 66.5, 66.2 | 33.5, 29.7 |
