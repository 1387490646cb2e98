# Pacing and ordering the prefetch

## Problem

Every online peer began its prefetch the moment that it had switched. With 200,000 peers that is 200,000 announces within seconds, against about
25,000 a second for five trackers, and they queue ahead of clients that wait.

## What a window gains

Simulated with 200 peers and seeds 8101 to 8103, with the window forced. The scheduler already left common files to peers.

| Window | `production-day-prefetch`: server MB | p99, s | `production-storm-prefetch`: server MB | p99, s |
|---|---|---|---|---|
| 0 s | 248, 273, 222 | 5.5, 9.6, 2.6 | 2225, 2104, 2980 | 39.6, 40.3, 52.7 |
| 5 s | 257, 293, 223 | 6.1, 9.0, 3.3 | 2035, 2841, 2438 | 40.9, 37.5, 55.0 |
| 20 s | 251, 282, 224 | 5.5, 9.1, 3.4 | 1408, 1888, 2454 | 43.6, 38.4, 52.4 |

The guess was that a minimum window of 20 s would save server bytes in any swarm, because an earlier simulation had shown 0.8 points of offload. On the day it saves nothing.
In the storm it saves 21% of the server bytes, nearly all of which waiting clients take, and costs 12% of the median (14.4, 16.5 and 24.9 s against 13.4, 14.5 and 20.1 s).
A window is therefore only for the trackers, and is proportional to the swarm: 2,000 starts a second, and at most 120 s.

## The five minutes of a security fix

`simulate --scenario security-fix --peers 400 --replicas 2 --destroy-origin --mirror-sync-delay 24h`, seeds 8101 and 8102:

| Window | Time to the fix, s | Server MB |
|---|---|---|
| 0 s | 51, 56 | 180, 232 |
| 100 s, that of 200,000 peers | 136, 139 | 173, 176 |

With the long window the fix takes the window plus 37 s, which is about the time of the slowest downlink for 75 MB and the publish. No run had 200,000 peers.

If the origin is destroyed while the fix's delta is pending, each peer waits 120 s for it. All reach that limit together, as they all learn of a finished delta
together, so a second random delay follows each wait. It is half of the first: 120 + 50 s and the transfer make about 210 s, where a whole
second window would make 260 s. The alternative, spreading the limits over the last 100 s of the 120, would make half of the peers give up within 70 s.

A pass that is due or running is not postponed by the next publish. Otherwise publishes that are closer than a peer's delay would prevent its prefetch.

## Order

An archive shows two things: a suite whose name ends with `-security`, which is apt's own test, and `Priority`. The scheduler orders background downloads
only for its requests to servers, so the order needs two phases. Each phase is one more announce, so there are at most two, and only if the second has 16 MiB.
The gain of the order was not measured.
