# Offers, pull, push or trees

**Problem.** In a storm the peers' uplinks are the bottleneck. Somebody must decide which piece each uplink sends next, without idle time, duplicates or much control traffic.

**Method.** [trade-offs-on-real-processes.md](trade-offs-on-real-processes.md) compares offers, pull and push with real daemons. The tables here are **simulation**: `pkgswarm-bench simulate --seed 1,2,4,8`, the reference storm with 250 peers, a 2 ms round trip unless stated. The base is commit 6fcbd07. Commit 200778e, which is in the history but not in the tree, adds each alternative behind a variable: `PULL=1` below means `PKGSWARM_TUNE_PULL=1`. Columns with one figure are means over the seeds. The model has no loss, TCP congestion control, CPU or disk cost, and every hole punch succeeds.

**Noise.** Three runs of the base with different scheduler random sources (`REPEAT=0,1,2`) gave 1.89, 1.92 and 1.89 x bound and 1.68, 1.56 and 1.65 x compulsory bytes. One seed's p99 moved by up to 1.7 s. Differences under about 0.05 x bound are not significant.

## Options

- **Offers.** An uploader with spare uplink offers credit to its most urgent subscriber, which selects the pieces.
- **Mesh pull** (`PULL=1`). Peers broadcast haves every 250 ms and in every other message. An uploader unchokes one neighbor for each 100 kB/s, by the same priority, for 1 s. The receiver requests the rarest piece. The origin still makes offers.
- **Blind push** (`PUSH=1`). The sender selects receiver and piece. Each receipt carries the receiver's bitmap.
- **Trees** (`TREE=1`). One tracker assigns a parent for each 128 KiB chunk of each download, and parents forward pieces while the chunk arrives. This version exists only in the simulator and has advantages that a product would lack: the tracker is told every link rate and the compulsory byte count, sessions are unlimited and need no hole punch. It has no relays.

| Option | p99 of seeds 1, 2, 4, 8, s | p99 / bound | p50, s | Server / compulsory (worst) | Maximum, s | Control / demand | Duplicate / demand |
|---|---|---|---|---|---|---|---|
| **Offers** | 17.6, 19.4, 22.1, 18.4 | 1.89 | 17.1 | 1.68 (1.93) | 41 | 3.3% | 0.1% |
| Mesh pull | 23.5, 20.4, 23.2, 24.8 | 2.26 | 17.0 | 1.74 (1.89) | 50 | 6.9% | 0.0% |
| Mesh pull, twice the slots (`SLOTRATE=50000`) | 24.9, 20.4, 25.7, 25.5 | 2.38 | 16.8 | 1.68 (1.93) | 50 | 7.2% | 0.0% |
| Blind push | 29.2, 30.0, 30.4, 42.3 | 3.25 | 29.7 | 1.69 (1.79) | 45 | 4.3% | 63.0% |
| Trees | 18.2, 23.8, 21.8, 17.0 | 1.97 | 16.6 | 1.56 (1.82) | 22 | 0.6% | 0.0% |
| Trees, longer queues and more weight on rarity (`ASSIGN=0.7`, `TREERARE=5`) | 16.6, 22.5, 21.0, 16.5 | 1.86 | 15.9 | 1.56 (1.82) | 21 | 0.6% | 0.0% |
| **Offers**, 100 ms | 18.8, 21.3, 23.8, 20.9 | 2.06 | 17.9 | 1.68 (1.83) | 42 | 3.5% | 0.1% |
| Mesh pull, 100 ms | 24.6, 21.6, 25.3, 24.4 | 2.36 | 18.1 | 1.79 (1.99) | 52 | 7.5% | 0.0% |
| Trees, 100 ms | 20.6, 28.5, 26.4, 22.0 | 2.37 | 20.5 | 1.56 (1.82) | 27 | 0.7% | 0.0% |
| Trees, second setting, 100 ms | 20.7, 29.6, 24.9, 21.5 | 2.36 | 19.4 | 1.56 (1.82) | 25 | 0.7% | 0.0% |

## Decision

Offers stay. Pull has the same median but a longer tail and twice the control bytes. Push wastes uplink on duplicates, far beyond the limit of 1.15 times the needed bytes.

Real daemons, on a briefly saturated host, confirmed the result for push. Pull was closer than simulated: its median was 1 to 2 s shorter and its p99 clearly longer on one seed of three, but it received 1.19 times the needed bytes.

Trees are the serious alternative. At 2 ms their second setting equals the mesh at p99 and halves the maximum. They lose at 100 ms. They also put a tracker message on the path of every chunk, so tracker load grows with the bytes traded and a tracker failure stops all transfers; the mesh would still be needed as the fallback.

The comparison favors offers in one respect: they had been tuned over many runs, and each alternative got one or two settings.

## Attempts to improve the mesh

In the first 3 s the 20 Mbit/s uplinks ran at under 40% utilization. The first guess, that they had nothing to send, was wrong: from second 2 all of them had receivers. Receipts took up to 270 ms, and the receivers' queues appeared in the uploader's delay samples. A lower limit on accepted bytes (`INTIME=0.3`, `INBOUND=256`) raised the p99 of seed 8 from 18.4 to 23.8 s. Sending popular pieces first to peers that report an idle uplink (`IDLEUP=1`) did not change the ramp.

| Option | p99 of seeds 1, 2, 4, 8, s | p99 / bound | p50, s | Server / compulsory (worst) |
|---|---|---|---|---|
| Order popular files by start time (`EDF=24`, `NAGING=0`, `ELAPSED=3`) | 19.7, 19.4, 21.9, 17.2 | 1.91 | 15.8 | 1.76 (1.96) |
| 4 s of priority for small files (`SMALL=4`) | 18.4, 19.3, 21.0, 19.0 | 1.90 | 17.1 | 1.66 (1.82) |
| The same with `ELAPSED=3` | 18.4, 19.2, 20.4, 17.8 | 1.85 | 16.1 | 1.64 (1.75) |

Commit e095faf, on the later base eacd819, takes the least delay over 8 distinct neighbors and lowers the priority of receivers with excess delay:

| Option | p99 of seeds 1, 2, 4, 8, s | p99 / bound | p50, s | Server / compulsory (worst) |
|---|---|---|---|---|
| Base eacd819 | 17.2, 19.2, 21.1, 18.9 | 1.86 | 16.8 | 1.64 (1.80) |
| Supplements by holder count; the origin ignores file size | 16.0, 18.8, 21.2, 19.3 | 1.83 | 16.8 | 1.49 (1.58) |
| The same with the delay filter | 15.7, 18.6, 20.3, 18.4 | 1.78 | 16.7 | 1.49 (1.67) |
| The same with a 160 kB base window | 16.1, 18.4, 20.2, 17.8 | 1.77 | 16.6 | 1.52 (1.61) |

At 100 ms the last row gave 2.00 x bound against 2.06. The gain did not repeat on seeds 3, 5, 9 and 10: 1.66 against 1.65.
