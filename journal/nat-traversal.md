# NAT traversal: TCP simultaneous open, and what symmetric NATs cost

## Problem

Up to 80% of peers are behind NAT. If they cannot reach each other, their uplinks are lost to the swarm.

## Transport

Each option was a minimal program between two Linux masquerading routers in namespaces, without added delay. Each cell is three trials, on a saturated host.

| | TLS over TCP | quic-go 0.67 | go-libp2p 0.55, QUIC | go-libp2p 0.55, TCP |
|---|---|---|---|---|
| Two port-preserving NATs that drop unsolicited packets | 3 | 3 | 3 | 0 |
| One of them symmetric | 0 | 0 | 0 | 0 |
| Two NATs that answer unsolicited packets | 0 | 0 | 0 | 0 |
| CPU seconds for 256 MiB, both ends | 0.60 to 0.76 | 4.4 to 4.8 | 4.7 to 6.0 | |
| Peak resident MB of one end | 5.8 to 6.0 | 11.6 to 13.8 | 27.3 to 29.4 | |
| Stripped binary, MB | 4.9 | 6.4 | | 21.8 |

TCP stays: QUIC connected no additional pair, at about seven times the CPU. Only Linux routers were tested; other routers may treat UDP better than TCP.

libp2p over TCP first dials directly for 5 s. In a capture, the router then passed the punch's SYN-ACK untranslated, apparently because the abandoned dial had left its connection-tracking entry. pkgswarm's first dial stays open, so it avoids this.

## The storm with 80% behind NAT

The first version missed the target, a p99 within 1.3 times the all-reachable one.

`pkgswarm-bench nat-storm --peers 90`, seed 1, gave 29.4 s against 23.2 s (1.27 x) and 1.79 x compulsory server bytes. The host was saturated, so that run is not a valid measurement. Its nine slowest machines all had symmetric NATs.

The following is simulation: 250 peers, seeds 1 to 4, with a temporary change that fails every hole punch through a symmetric NAT. Each "+" row adds to the one above it.

| Variant | p99, seconds | Server bytes / compulsory |
|---|---|---|
| All reachable | 17.1, 18.7, 26.7, 21.0 | 1.62, 1.39, 1.52, 1.81 |
| 80% behind NAT, all punchable | 17.5, 18.1, 27.4, 20.6 | 1.67, 1.42, 1.51, 1.70 |
| A quarter of those symmetric | 35.8, 48.7, 44.6, 34.7 | 1.93, 1.98, 2.44, 2.47 |
| + **the tracker avoids punches through a translated port (kept)** | 33.2, 36.6, 45.1, 37.6 | 1.88, 2.01, 2.36, 2.44 |
| + such peers are neither sources nor lease holders | 33.1, 32.4, 50.4, 39.1 | 1.94, 2.32, 2.41, 2.68 |
| + own leases without a reachable source, no origin session, 10 s more urgency | 31.2, 28.2, 42.5, 30.7 | 2.02, 2.30, 2.53, 2.58 |
| + punchable peers prefer each other to reachable ones | 29.2, 27.9, 42.4, 30.9 | 2.19, 2.28, 2.55, 2.70 |

Punchable NATs cost nothing measurable. The first guess for the symmetric ones, too few usable contacts, was mostly wrong: the tracker's preference gains little. The slowest upgrades wait for files with few requesters or holders. The likely cause is that those few cannot all connect to each other, while the origin sends each piece only once. The last three rows were rejected, because they exceed the limit of 2.5 on server bytes and still miss the wait.

### Relays across NATs

The tracker now counts the sources that a requester cannot reach. The requester raises the blob's priority and
recruits reachable relays. Simulated p99 of seeds 1 to 4, against 16.2, 17.0, 24.8 and 19.7 s in the reference storm:

| Variant | p99, seconds | Worst server bytes / compulsory |
|---|---|---|
| Relays and priority | 30.4, 19.9, 34.5, 34.7 | 1.99 |
| + a bonus for reachable downloaders (rejected) | 32.3, 20.8, 34.7, 32.4 | 2.11 |
| Only reachable relays; no first copies without a subscriber | 28.9, 19.3, 38.6, 27.4 | 2.09 |
| + second copies from the idle origin | 27.0, 19.0, 35.5, 23.7 | 2.30 |
| + supplements for small stalled files (kept) | 26.3, 19.2, 36.0, 22.7 | 2.26 |

A real run of 250 peers on seed 311 then met the target, with 1.07. Seeds 1 and 3 would not: the reachable
fifth must carry all demand of the symmetric fifth.

## Port mapping

goupnp's discovery fetches any URL that any host on the LAN announces, without a size limit. The peer uses only its search and SOAP layers, with an HTTP client that can reach nothing but the default gateway.

On a slow host, the first version left three mappings for two peers. It tried a new port after every error, including a timeout of a request that the router may have applied. It now does so only after a refusal.

## The seeds that missed

A trace of every simulated piece, summed by the kinds of its two ends, showed two causes.

- **Bridges refused pieces.** A relay took only pieces that nearly all of its subscribers lacked. A punchable subscriber
  that had a piece thus hid it from the symmetric one, which could not reach that subscriber (seeds 1 and 8).
- **Fast relays had to be reachable.** Reachable uplinks are full until the symmetric fifth is done, so the 26 punchable
  requesters of a 10.7 MB file had only their own uplinks, while fast punchable peers were idle (seeds 3 and 6).

Simulation, 250 peers, p99 over that of the reference storm:

| Variant | Seed 1 | 3 | 6 | 8 | Mean with seeds 2, 4 and 7 |
|---|---|---|---|---|---|
| Before | 1.48 | 1.47 | 1.36 | 1.60 | 1.33 |
| Only: a bridge takes what its isolated subscriber lacks | 1.28 | 1.46 | 1.32 | 1.22 | 1.25 |
| Only: any neighbor with a measured fast uplink may relay | 1.48 | 1.25 | 1.44 | 1.36 | 1.27 |
| Only: twice the bonus for blocked sources (rejected) | 1.49 | 1.53 | 1.49 | 1.38 | 1.34 |
| The first two | 1.26 | 1.23 | 1.21 | 1.20 | 1.18 |
| The first two, preferring unreachable relays (rejected) | 1.26 | 1.21 | 1.36 | 1.15 | 1.19 |
| That, with a bonus of 24 s instead of 40 s | 1.24 | 1.23 | 1.25 | 1.16 | 1.18 |
| That, with 12 s | 1.26 | 1.27 | 1.24 | 1.15 | 1.19 |

The first two and a bonus of 25 s were kept. The bonus hardly changes p99, but the smaller one lowers p50 by 0.6 s.
A tracker that prefers punchable sources fourfold changed nothing (1.273 against 1.269 on the seven worst seeds).

Two gaps were closed without a measurable effect on storms. A bridge that accepts subscribes at its requester, so one that
has not done so after 1 s no longer counts; an explicit refusal would not cover released peers. A requester with fewer than
8 neighbors and only blocked sources now gets a reachable contact from the tracker. Its end-to-end test failed before.

Seeds 1 to 8 and 17 to 24, of which the latter were not used for tuning, with the other scheduler changes of the same period:

| | Mean ratio | Worst | Above 1.3 | Worst server bytes / compulsory |
|---|---|---|---|---|
| Commit 0cd539d | 1.26 | 1.73 | 6 of 16 | 2.30 |
| After | 1.19 | 1.40 | 2 of 16 | 2.01 |

Seeds 10 and 14 also miss, with 1.34. There the reachable uplinks are full throughout, and about nine tenths of their
bytes go to symmetric peers, so no ranking can gain much. On seed 6 the only holder of a file is reachable, and shares its
2 Mbit/s with that demand. A 15 s bonus for rare blobs at such uploaders moved seed 6 from 1.25 to 1.12 and seed 24 from 1.24 to 1.34,
left the mean of eight seeds at 1.27, and was rejected. One seed's ratio varies by up to 0.16 between commits.

Real runs of `nat-storm --peers 100` gave 1.01 and 1.20 on seeds 1 and 8, with 1.73 and 1.44 times the compulsory bytes.
