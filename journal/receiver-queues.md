# Telling a receiver's queue from the uplink's

The pacer takes about the least delay of several paths for the uplink's queue. That fails while only slow receivers have a delay base.
With real processes, 20 MB took over 23 s beside one receiver with 4 Mbit/s, and 2 s alone.

`TestSlowReceiversDoNotSlowAnotherReceiver` simulates 18 cases: the origin or a peer sends to 1, 2 or 5 receivers with 1, 4 or 10 Mbit/s,
and then to a fast one, which alone needs 3 s. In 0.3.0 that took 5 s to over a minute, and over 13 s in 14 cases.

| Change | Geometric mean, s | Longest, s |
|---|---|---|
| A. Pause for twice the measured queue while it is above the target, then probe the subscribers without a base. A path whose answer takes under half of the measured queue also gets a base. | 5.5 | 15.0 |
| A + probe the path with the least own queue, instead of the least loaded one | 5.3 | 29.0 |
| A + B. A probe behind a piece counts if it shows no queue | 4.7 | 12.9 |
| A + C. Pause also up to 2 s after a queue, when the pause costs nothing | 4.9 | 10.6 |
| A + release from the window what a later piece on another path has overtaken by 0.3 s | 5.3 | 21.3 |
| A + D. One offer at a time for a receiver with a queue of its own | 5.4 | 16.1 |
| A + B + C + D | 4.4 | 6.7 |
| The same with the release | 4.3 | 6.6 |
| A + B + C + D with a pause of once the queue; B and a pause that costs time only with few sampled paths (chosen) | 4.3 | 7.3 |

The release gained nothing beside the others, and weakens the window on links that drop before they queue. More frequent probes on a slow uplink gained 0.3 s, and were dropped.
A complete drain, which an earlier prototype used, idles the link for a round trip plus the slow receiver's queue. The pause ends when the uplink's own queue has left.

No pause starts a base while the queue has lasted 1.5 s or exceeds 100 ms. It may then belong to a competing upload, and a base that included it would end the yielding.

With real processes the download takes 3.5 to 5.9 s (20 runs on a loaded host). The rest of the gap to 2 s is the rate's growth from that of the slow receiver.

## Cost

| Simulated `storm`, 100 peers, seeds 1 to 24, geometric means | p50, s | p99, s |
|---|---|---|
| 0.3.0 | 14.4 | 23.5 |
| The chosen row (81c233d7) | 14.7 | 24.1 |
| **+ a peer with 8 bases does not pause** | 14.4 | 23.9 |
| Without any pause | 14.4 | 23.7 |

A storm brings new subscribers all the time, so slow uplinks paused every second. The guess that B caused the loss was wrong.

| `bufferbloat`, real, seeds 1 to 6 side by side on a loaded host | Added ping, ms (limit 50) | Unused, % (limit 50) | The competing upload loses, % (limit 20) |
|---|---|---|---|
| 0.3.0, two sets | 4 to 19, median 12 | 32 to 45 | 8 to 17 |
| With these rules and those of [long-paths.md](long-paths.md) | 2 to 33, median 15 | 23 to 49 | 9 to 14 |

One of four earlier runs of 0.3.0 left 52% unused, so both versions are near that limit.
