# Which bytes a fresh install receives

`fresh-installs` receives 1.19 times the package bytes, against a limit of 1.15. A packet capture
on 6 of 60 peers (seed 21), together with the peers' counters, divides the 1.194:

| Part | Share of the package bytes |
|---|---|
| Packages, 17.3 MB per peer | 1.000 |
| Index snapshot and compressed `Packages`, which an empty peer needs | 0.055 |
| Ethernet, IP and TCP headers of data packets, TLS, piece hash lists and handshakes (the remainder) | 0.066 |
| Acknowledgements of the peer's own uploads and messages | 0.035 |
| Packets with control messages: 4,750 per peer, 138 bytes each | 0.037 |
| Duplicate pieces and retransmissions | 0.001 |

**The limit stays missed.** Without any control packet the ratio would still be about 1.15.
The criterion counts only packages as needed; with the indexes counted, the ratio would be 1.13. It was not changed.

Fewer acknowledgements were considered and not built. Linux delays them only while the receive
window shrinks, which needs a small fixed buffer and would limit a session on a long path.

## Fewer acknowledgements

In a storm, pure acknowledgements are 2.4% of the bytes and control packets 2.3%. A quarter of the acknowledgements answer
a control message. Bytes sent for each uploaded byte, in simultaneous runs of `storm` with 70 peers (seed 1) and 60 (seed 2):

| Version | Seed 1 | Seed 2 |
|---|---|---|
| Unchanged | 1.1022 | 1.0996 |
| **`TCP_QUICKACK` off after each send** | | 1.0971 |
| No `SO_RCVLOWAT`, which forces an acknowledgement for every second segment | 1.1059 | |
| Both | 1.0995 | |
| No `SO_RCVLOWAT`, and a fixed receive buffer of 128 KiB | | 1.0981 |
| `TCP_QUICKACK` off, and the fixed buffer | | 1.0993 |
| All three | 1.0949 | 1.0938 |

Only the first change was kept; its gain is near the noise. All three save 0.6%, but the fixed buffer limits one session to
about 0.6 MB/s on a path of 150 ms.

## Fewer messages

Messages that a peer sends, with 150 peers:

| | Offers | Accepting answers | Declining answers | Receipts alone | Subscriptions alone | Unsubscriptions alone |
|---|---|---|---|---|---|---|
| `storm`, seed 1 | 372 | 183 | 232 | 258 | 171 | 93 |
| `fresh-installs`, seed 312 | 1,832 | 481 | 1,412 | 734 | 564 | 895 |

A peer subscribes to about 500 files at about 100 neighbors, and their knowledge of its progress is seconds old.
Control bytes in simulation, relative to the unchanged scheduler (fresh installs: 120 peers, one or two seeds; storms: 250 peers, 8 seeds):

| Attempt | Fresh installs | Storms | Waits |
|---|---|---|---|
| Random order among small files of equal rank | -3 to +1% | | p99 +2% |
| 8 instead of 3 spare files in an offer | -5% | 0% | unchanged |
| First backoff after a decline of 320 instead of 10 ms | -6% | -2% | p99 +1.4% with delay |
| A credit of at least 64 KiB | -10% | -15% | p50 +1 to 2%, p99 0 to +1.4%; at 1,000 peers, server bytes 1.80 instead of 1.66 |
| That credit only at a measured rate, and not for first copies | | -11% | the same |

None was kept. In three real pairs the larger credit saved 0.3% of the bytes and 5% of the CPU, with equal or shorter waits,
but the simulated storms, which are many more, were slightly slower.

## Memory

With 250 peers (seed 312), the largest peer had 76 MB resident. Its live heap was about 22 MB, and the collector doubled that.
The largest part was the neighbors' subscriptions, at about 180 bytes each.

Two changes together gave 60.0 to 60.9 MB in three runs: a sorted slice instead of a hash map for a neighbor's subscriptions,
and a heap that grows by only 6 MiB, or a quarter of its size, between collections. They were not measured separately.
The collector's share of the CPU rose from 5 to 9% in this scenario. A heap under 6 MiB is not affected.

## Waits, and a collapse on a starved host

`fresh-installs --peers 250 --seed 312`, one run each. Other work shared the host, and every run saturated it at some point.

| Commit | Other load | p50, s | p99, s | Received / needed | Servers, MB | Simulated p99, s |
|---|---|---|---|---|---|---|
| 0cd539d | light | 39.7 | 43.9 | 1.208 | 189 | 39.1 |
| b55659d | heavy | 52.9 | 63.3 | 1.228 | | 43.0 |
| Between b55659d and 4f2e637, with debug logs | load average 320 | 86.0 | 10 failures | 1.249 | 533 | 35.0 |
| 4f2e637 | heavy | 50.1 | 54.3 | 1.230 | 271 | |

The peers' first seconds, with 100 handshakes and 50,000 subscriptions each, saturate the host. In the worst run the
uplinks then stayed under 35% for 40 s. Peers turned to the servers, whose transfers stalled, 21,000 session ends were logged,
and 10 upgrades got status 404 for a file that no server delivered in time. The simulator, which has no CPU cost, shows none
of this. **It is not established that load alone explains these runs.** Side by side with 125 peers, 0cd539d and b55659d had a p50 of
46.2 and 47.6 s, but a p99 of 49.3 and 62.2 s: three peers of the latter waited 10 to 20 s for small rare files while the links were
idle. The cause is unknown.
