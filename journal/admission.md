# Admission at the gateway and the origin

## Problem

A stress test of f16bded found four ways in which load locked clients out.

| Load | Result |
|---|---|
| 1,000 clients of one gateway | 460 connections closed, at a limit of 512 |
| 512 clients that never read | All others refused for 100 s; 813 MiB resident |
| 5,000 unknown paths | Each sent its own ping. A tracker reads 200 messages a second from a connection, so a package's announce waited 9 s. |
| 8,192 idle connections to the origin | A peer without mirrors could not fetch a new generation. |

Without a tracker, every peer also polled three servers every 22 s, and each `apt update` asked all of them. For 200,000 peers
and 13 servers that is 27,000 polls a second, and 65,000 requests a second in a storm (computed).

## One rule for idle clients

`transport.EvictingLimiter` serves three limits: the gateway's connections, and the origin's connections and transfers. A slot is
*blocked* while it waits for its client, to send or to read. At a limit, the slot that has been blocked longest gives way.

| Option | Why not |
|---|---|
| Only queue in the listen backlog | Idle connections live 2 minutes and stalled ones 100 s, so the lock-out stays. |
| Connections reserved for first copies | The server learns what a connection is for only from its request, and behind a proxy all have one address. Eviction keeps every slot available instead. Sessions already had their own limit. |
| A limit for each address at the gateway | Containers and proxies share one address. |
| Let a transfer's connection be evicted like any other | Under a flood of short connections, a slow download would be the oldest blocked one. It counts as working, and only the transfer limit evicts it, after 5 s. |

The gateway's limit rose to 4,096, because the client of a package must get in beside 2,000 others. To bound the memory, requests
beyond a connection's first 16 need one of the 4,096 read-ahead slots, and only 16 responses have a 1 MiB buffer.

## Unknown paths

One outstanding ping would cost a concurrent caller up to two round trips, as it must not accept an answer to an earlier one.
Pings are instead limited to 50 a second after a burst of 16, and each answers all calls that preceded it: at most 20 ms more.

`pkgswarm-bench gateway-load`, two cores for the peer, on a host with a load of 30 to 50:

| Version | Closed or failed, of 20,000 | Package: p50; max | Burst |
|---|---|---|---|
| Before | 14,890 | 0.04; 0.08 s, as most clients were closed | 5.6 s |
| Shared pings, 4,096 connections | 0 | 0.43; 0.69 s | 0.48 s |
| + unknown paths paced at 5,000 a second | 0 | 0.18; 0.35 s | 1.0 s |
| + queues instead of channels of 1,024 pointers | 0 | 0.40 to 0.48; 0.51 to 0.73 s | 1.0 s |
| + heap growth of 8 times the used stacks | 0 | 0.17; 0.27 to 0.35 s | 1.0 s |

The second row's profile was flat, at about 150 µs for a request. The package waited in the runtime's queue behind 5,000 runnable
goroutines, at each of its steps. With pacing it waits only behind their parsing and first lookup.

On an idle host the third row took 0.21 to 0.26 s, and at most 0.36 to 0.62 s. `GOGC=200` halved that, and the largest item was the scan of empty
channel buffers. Removing them alone made it worse: a peer's heap may grow by only a quarter, so the smaller heap was collected more often, each time
with 10,000 stacks. The growth now follows the stacks.

| Final code, host load of 40, two runs | Package: p50 | Maximum, against 0.2 s |
|---|---|---|
| Two cores | 0.12, 0.11 s | **0.23, 0.26 s** |
| Eight cores | 0.03, 0.08 s | 0.12, 0.16 s |

The package is requested directly behind the burst, and only a lookup tells it from the others. At about 50 µs for parsing and that lookup,
the roofline on two cores is 0.125 s.

## Retry times and polls

A fixed `Retry-After: 1` brings N refused clients back at N a second. Each refusal now takes the next free place in a schedule of
500 a second, up to the 30 s that peers observe. Refused sessions had no retry time, and were dialed again within a second.

Without a tracker, the poll interval grows by one for each 2,000 peers, up to the factor of 20 that applies with a tracker. So an outage
adds no polls from 38,000 peers on. A confirmation asks the origin and two other servers, and the rest only if the origin does not confirm.
With the origin down too, every server is asked: any of them may have the newest withdrawal.

Without a tracker, a prefetch used the mirrors after 2 to 4 s, so an outage after a publish sent 200,000 whole upgrades to them. It now waits
0.5 to 1 ms longer for each peer of the swarm, at most 3 minutes. That outlasts a restart of the trackers. A waiting client is not delayed (P7),
so the mirrors get at most the load of stock apt. These three rules are checked in unit tests only: no run with real processes has 2,000 peers.

## All trackers down for 60 s

`tracker-outage-storm --peers 100`, one run each, on a busy host. It was not run with 250 peers.

| Seed | p99, s: fault-free; outage | Server MB: fault-free; outage | Limits |
|---|---|---|---|
| 31 | 17.7; 18.8 | 58.7; 56.2 | met |
| 32 | 20.0; 19.3 | 72.5; 61.3 | met |
| 33 | 25.0; 25.6 | 43.5; **65.8** | 65.3 MB missed |
| 33, with the attempt below and later scheduler changes | 24.3; 24.9 | 85.8; 80.1 | met |
| 34, the same | 17.1; 17.7 | 70.4; 68.5 | met |

In the miss, 33 MB were `late_wait`, against 1.3 MB without the fault. The guess was that peers forget the tracker's refusal of spare capacity.
Keeping it for a minute did not help: `late_wait` was then 44 MB with and without the outage. That change was dropped. The pass in the
fourth row comes from a worse fault-free run, whose cause was not found.

## The gateway's longest wait, again

The profile of a burst is flat: lookups 15%, responses 14%, growing stacks 8%. The first bursts are the slowest. They touch new memory, and `GOGC=off`, which
makes every burst do so, raised the median from 0.12 to 0.18 s. Three alternating runs on a shared host, with priority:

| Attempt | Package: p50, s | Maximum, s |
|---|---|---|
| Before | 0.11 to 0.13 | 0.25 to 0.33 |
| **Each lookup grows its stack once, at its start** | 0.10 to 0.11 | 0.20 to 0.25 |
| Also readers take turns, one request each, behind a semaphore (two runs) | 0.11, 0.13 | 0.26, 0.43; dropped |

On an idle host the maximum was 0.18, 0.21 and 0.25 s, so **the limit of 0.2 s is still missed** in two runs of three.
