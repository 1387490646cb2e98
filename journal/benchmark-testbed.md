# The testbed: unnamed namespaces, real history, an emulated apt

## Problem

Speed work needs many runs of 250 to 1,000 real daemons on a shared machine. Set-up has to be short, an
interrupted run must leave nothing behind, and the load must be the one that apt produces.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Namespaces | `ip netns add` with unique names and a clean-up pass; unnamed namespaces held by descriptors and configured over netlink | Unnamed. Names cannot collide, and the kernel removes them even after SIGKILL. Only `nft` is a subprocess. |
| Ports on loopback | Listen on port 0 and close it; one 127.x address per node; locked ports below the ephemeral range | Locked ports, with an abstract Unix socket as the lock. A port from the ephemeral range can be taken by an outbound connection while its daemon restarts. With 127.x addresses, a tracker would observe 127.0.0.1 as every source. |
| Stored files | Copy them into each store; play the earlier generations through the daemons | Play them. The harness then knows no disk format and measures any version. The cost is that sessions and rate estimates come from unshaped links; `--restart-peers` and `--shaped-history` remove that. |
| Delay | netem; one `wirefilter` process per host; one TUN device in the router | TUN. The kernel used here has no netem, and one device serves any number of hosts. |
| Unreachable machines | One rule in the router; one rule in each machine | In each machine. A single connection table would drop both SYNs of a simultaneous open, which two real firewalls let through. |

## What was wrong at first

- **Request order.** The client requested packages by index, so the 4 MB package that everyone needs came
  first. The test that compares its requests with real apt's showed that apt orders them by name.
- **Shaping a server on its own interface.** With `tbf` on each mirror's interface and about 55 downloads
  per 10 Mbit/s mirror, 6 of 250 nginx upgrades ended with "connection reset by peer". None of the origin's
  did, and its queue was in a router. Linux gives up on a connection whose segments the local queue keeps
  refusing. Mirrors now have a router too; `--access-routers` does the same for machines.
- **Creating hosts concurrently.** On a busy machine, 100 hosts took 23 s and 372 s of kernel CPU from 32
  threads, against 1.4 to 2.7 s from one; set-up for 1,000 peers took over five minutes. The probable cause
  is that network sysctl writes retry in a loop until they get the routing lock. Creation is now serial.
- **Delay in goroutines, added with the shaping.** On a saturated host the idle round trip reached 2.6 s at
  p99 instead of 0.1 s, and 89 of 90 upgrades missed a 45 s timeout. Utilization also stayed low for the first 10 s,
  the lifetime of BBR's minimum round-trip estimate, which dated from before the delay. With dedicated
  threads and the delay present from the first connection, all 90 finished and the p99 was 0.38 s, on a
  host that was still saturated. The two changes were not measured separately. Every report now has the idle
  round trip as a validity criterion.
- **Hard links as copies.** A new link changes a file's ctime. The origin hashed the whole archive again at
  each publish (10 CPU seconds), and once refused a publish that overlapped a mirror synchronization. Copies
  are now linked before the first publish, and never during one.

## Calibration

The trace that the targets were set on had 2.26 GB of demand, 42.6 MB compulsory and a bound of 9.5 s.
This generator, at 250 machines:

| Seed | Demand, GB | Compulsory, MB | Bound, s | Holder-aware bound, s |
|---|---|---|---|---|
| 0 | 2.40 | 59.2 | 13.8 | 15.8 |
| 1 | 2.17 | 30.0 | 9.1 | 9.1 |
| 2 | 2.39 | 52.5 | 10.6 | 10.6 |
| 3 | 3.21 | 69.6 | 17.0 | 18.3 |
| 4 | 2.59 | 42.1 | 11.9 | 11.9 |
| 5 | 2.99 | 58.7 | 14.5 | 14.5 |

## Timers of the shaped links

Software interrupts were about 60 of the 170 CPU seconds of a storm of 250 peers, and the `tbf` timer, one for each frame,
about 25 of those. A capture also showed that 0.8% of the sent packets were retransmissions of frames that had
never left the host. A socket reads its device's segmentation limit only with a new route, so sessions from the
unshaped generations still queued packets of up to 64 KiB. `tbf` split them and silently dropped what did not fit.
Sessions opened after the shaping, which include all of the baselines', did not have that loss.

Shaping now flushes the routes, and lets one queued packet hold the frames of one token bucket (2 at 2 and 4 Mbit/s,
8 at 20). With TSO off, the kernel splits it after the queue, so the MTU, the counters and the burst size are unchanged.

| `storm --seed 1` | Before | After |
|---|---|---|
| 110 peers, simultaneously on 10 cores each: CPU seconds in software interrupts | 35.2 | 29.4 |
| The same runs: p99, s | 16.5 | 15.1 |
| 250 peers, one after the other: p99, s | 17.0 | 16.0 |
| The same runs: the peers' CPU seconds | 124 | 113 |

**The shorter waits are an effect of the testbed, not of the product,** so times from before and after this change are not comparable.
The new behavior is no closer to a real link, whose queue is in a router and drops silently. `--access-routers` remains that case.
The route flush and the grouping were not measured separately.

## The delay device was the bottleneck of fast storms

In `production-storm`, the utilization of all five classes of uplinks fell together whenever the mirrors' rose, and their sum
stayed near 1.5 Gbit/s on a shared host. Only a common link does that. Every frame and acknowledgement took a read and a write
in one of the six threads of the delay device. The idle round trip reached 350 ms instead of 60, and the pacers correctly yielded to that queue.
The check had passed such runs, because it compared the one pair that it probes with the longest configured round trip.
It now compares that pair with its own least round trip.

| 12 uplinks of 300 Mbit/s, each to four downlinks of 100; a round trip of 40 ms | Gbit/s of 3.36 | Cores | Idle round trip p50; p90, ms |
|---|---|---|---|
| Before | 2.59 | 5.7 | 142; 445 |
| The router merges the frames again (GRO) | 3.40 | 3.2 | 42; 47 |
| That, with 16 threads | 3.37 | 3.2 | 41; 45 |
| **The grouped packet stays whole until the downlink, with 12 threads** | 3.36 | 3.2 | 41; 43 |

GRO was not kept: it copies each frame, and passes through a ring of 256 frames, less than a token bucket at 1 Gbit/s.
A shaped downlink still delivers single frames, so the receiver acknowledges as before. The sent bytes now come from the queue's
counter, which charges every frame's headers. **Earlier times and server bytes of runs above about 1 Gbit/s in all are not valid.**
