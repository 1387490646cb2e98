# Neighbor count, choice by uplink, and idle sessions

**Problem.** More neighbors give an uplink more receivers and a download more sources. Each costs a handshake, subscriptions and memory.

[trade-offs-on-real-processes.md](trade-offs-on-real-processes.md) has the same comparisons with real daemons. The tables here are **simulation**, on base commit 6fcbd07 unless stated. The alternatives are in commit 200778e. [distribution-design.md](distribution-design.md) gives the method and the noise.

## Count

`NEIGHBORS` scales the sources requested for each file and the contact limit of a reply. The tracker still covers every file.

| Option | p99 of seeds 1, 2, 4, 8, s | p99 / bound | p50, s | Server / compulsory (worst) | Sessions per peer | Control / demand |
|---|---|---|---|---|---|---|
| 0.25 | 18.2, 20.1, 22.8, 18.0 | 1.93 | 16.9 | 1.70 (1.77) | 26 | 2.8% |
| 0.5 | 18.6, 19.0, 21.2, 18.3 | 1.88 | 16.9 | 1.65 (1.84) | 37 | 3.0% |
| **1** | 17.6, 19.4, 22.1, 18.4 | 1.89 | 17.1 | 1.68 (1.93) | 60 | 3.3% |
| 2 | 17.3, 19.8, 21.3, 19.2 | 1.90 | 17.2 | 1.69 (1.78) | 104 | 3.8% |
| 0.5, 100 ms | 20.3, 22.1, 23.4, 20.3 | 2.10 | 17.9 | 1.67 (1.86) | 39 | 3.2% |
| **1**, 100 ms | 18.8, 21.3, 23.8, 20.9 | 2.06 | 17.9 | 1.68 (1.83) | 64 | 3.5% |

The p99 is flat over a fourfold range of sessions. Nothing supports a higher count, and half the count looked like a cheap way to save handshakes and memory. With real daemons it cost 0.4 to 1.4 s of p99.

## Choice by uplink

The tracker weights a source by its reported upload rate to the power `EXPONENT`. Simulated peers start without a measurement; with `KNOWN=1` they start with their true rate, as after an earlier upgrade.

| Option | p99 of seeds 1, 2, 4, 8, s | p99 / bound | p50, s | Server / compulsory (worst) |
|---|---|---|---|---|
| Uplink ignored | 18.6, 19.3, 20.6, 18.8 | 1.89 | 17.1 | 1.61 (1.73) |
| **Square root** | 17.6, 19.4, 22.1, 18.4 | 1.89 | 17.1 | 1.68 (1.93) |
| Square root, rates known | 17.7, 19.5, 21.0, 20.3 | 1.92 | 17.0 | 1.69 (1.83) |
| Proportional, rates known | 17.4, 19.7, 21.1, 19.8 | 1.90 | 16.9 | 1.65 (1.84) |

The expected gain did not appear. Fast peers already have receivers from the second second on, so more neighbors do not raise their utilization. The weight is harmless here; links that differ by more than tenfold were not measured. Real daemons showed no gain either, and were 1 s faster without the weight on one seed of three.

## Sessions kept between generations

Each peer opens `WARM` sessions before the publish, so it has about twice as many.

| Option | p99 of seeds 1, 2, 4, 8, s | p99 / bound | p50, s | Server / compulsory (worst) | Refresh p99, s |
|---|---|---|---|---|---|
| **About 16 sessions** | 17.6, 19.4, 22.1, 18.4 | 1.89 | 17.1 | 1.68 (1.93) | 0.3 |
| None | 19.2, 19.7, 21.5, 19.2 | 1.95 | 17.1 | 1.73 (1.90) | 0.6 |
| **About 16 sessions**, 100 ms | 18.8, 21.3, 23.8, 20.9 | 2.06 | 17.9 | 1.68 (1.83) | 1.8 |
| None, 100 ms | 20.8, 22.2, 24.9, 21.1 | 2.17 | 18.4 | 1.66 (1.89) | 2.2 |

Sessions stay open. The gain is near the noise at 2 ms and about 1 s of p99 at 100 ms. Real daemons gained 0.7 to 2.4 s of p50 and at most 1.1 s of p99 without added delay, and nothing at 40 to 150 ms.
