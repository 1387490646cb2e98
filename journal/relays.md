# Relaying files that a peer does not need

**Problem.** The few downloaders of a large new file have too little uplink between them, while other peers are idle early and late in a storm. A relay adds its uplink but also consumes a copy.

[trade-offs-on-real-processes.md](trade-offs-on-real-processes.md) has real runs. The figures here are **simulation**, on base commit 6fcbd07 unless stated. The alternatives are in commit 200778e. [distribution-design.md](distribution-design.md) gives the method and the noise.

- **Off** (`RECRUITS=0`).
- **Recruited.** A downloader of a large, unpopular new file asks up to 4 fast neighbors. They take first copies from the origin only, and send each to all downloaders.
- **Idle peers** (`IDLERELAY=3`). In addition, a peer without downloads fetches from other peers any file to which at least 3 neighbors subscribe.
- **Selective idle peers** (`IDLERELAY=2`, `IDLESHARE=0.9`, `RELAYS=4`). Only before its own upgrade, and only files to which 90% of its active neighbors subscribe.

| Option | p99 of seeds 1, 2, 4, 8, s | p99 / bound | p50, s | Server / compulsory (worst) | Relayed / demand |
|---|---|---|---|---|---|
| Off | 17.8, 22.8, 24.5, 18.2 | 2.02 | 16.6 | 1.65 (1.73) | 0.0% |
| **Recruited** | 17.6, 19.4, 22.1, 18.4 | 1.89 | 17.1 | 1.68 (1.93) | 0.5% |
| Idle peers (commit 95856f0) | 18.0, 27.2, 27.8, 19.1 | 2.22 | 16.8 | 1.71 (1.87) | 33.3% |
| Selective idle peers | 18.7, 19.3, 21.6, 18.6 | 1.91 | 17.0 | 1.70 (1.91) | 0.5% |
| Off, 100 ms | 18.4, 26.1, 27.9, 23.2 | 2.32 | 17.6 | 1.55 (1.67) | 0.0% |
| **Recruited**, 100 ms | 18.8, 21.3, 23.8, 20.9 | 2.06 | 17.9 | 1.68 (1.83) | 0.4% |

**Decision.** Recruited relays. They save 2 to 5 s on seeds 2 and 4 for 0.5% more traffic. Relaying by all idle peers loses: uplinks are full for most of a storm, so a relay's copy displaces a needed one. The selective form gains nothing beyond the noise.

## Relays for old files

On seeds 9 and 13 a 64 MB file of an earlier generation, with 13 and 5 holders, sets the p99. Its holders send each piece more than once while over 90% of the swarm's uplink is idle. Commit f76044e, on base 002a707, recruits relays for such files too. They take from holders only the pieces that no downloader has.

| Seed | p99 before, s | p99 after, s | Server / compulsory before | After |
|---|---|---|---|---|
| 9 | 30.9 | 25.7 | 1.79 | 1.80 |
| 13 | 52.6 | 40.3 | 1.70 | 1.65 |
| 1 | 18.0 | 17.5 | 1.76 | 1.71 |
| 3 | 26.5 | 27.2 | 1.44 | 1.53 |
| 6 | 28.0 | 30.6 | 1.59 | 1.59 |
| 7 | 39.5 | 38.9 | 1.97 | 1.89 |

Seed 6 lost 2.6 s, and 1.4 and 2.1 s with two earlier versions; the cause was not found. The conditions (at least 2 holders, another downloader, 20 MiB remaining) were selected on these seeds. Without the holder and size limits, the maximum of seed 9 rose from 44 to 53 s. Requiring three downloaders lost the gain on seed 13 (52.1 s). Seed 13 still exceeds 1.5 x bound + 5 s, which is 33 s.

Relays for files with holders were adopted in commit 6f9043b. On ten seeds they changed p99 over the bound from 1.71 to 1.61 (simulation).

## Relays that take from downloaders

A new file can come only from its requesters. For 14.6 MB with 246 of 1,000 peers, their uplinks need
29 s. A relay with 7 subscribers may now take pieces from downloaders too. That lowered the p99 of
seed 10 from 30.1 to 28.3 s at 1,000 peers, and of seeds 6 and 10 by 3.1 and 2.5 s at 250.

| Mistake | Effect | Fix |
|---|---|---|
| Any neighbor could relay | Slow holders of other scarce files were recruited: 1.82 x bound against 1.72 | At least 800 kB/s |
| Full relays accepted one piece of each large offer | The origin was 30 to 70% idle | Credit follows the last acceptance; seeds 3 and 42 gained 1.5 and 2.3 s with one other change |
| Relays for the file that everybody needs | Seed 12 lost 1.4 s | None below 8 MB for common files |
| Relays stayed subscribed, so leases were delegated to them | 32 real upgrades did not finish ([multi-host.md](multi-host.md)) | Delegate only to downloaders |

## Fewer relays

After relays were made to keep working in large storms, they took twice the bytes in small ones. Single real runs of
0cd539d and 478e45b gave a p99 of 39.9 and 42.4 s on seed 403, and 22.1 and 23.7 s on seed 4 with delay; the peers
sent 2.5% more. The bonus of short upgrades and faster yielding (1.8% in simulation) also lie between those commits.

| Simulated, each by itself on 15 traces | p99 / bound |
|---|---|
| Base | 1.73 |
| No priority bonus for a relay | 1.71 |
| One relay for each 6 MB | 1.72 |
| 2 relays at first and one more every 3 s | 1.71 |
| A fan-out of 12 | 1.70 |
| Relays for a common file only from 20 MB | 1.71 |

All are near the noise, and all point one way. The third and the last are adopted: together 1.66 against 1.67 on 26
traces, with the worst server bytes at 1.88 instead of 2.03, and no change at 1,000 peers. Adding the first two gave 1.68.

The last change had a side effect that I noticed only afterward. The request for late sources shared that constant, so it
now starts at 20 instead of 8 MB too. The rows above and all figures of 97c766c include both effects. It has its own constant now.
