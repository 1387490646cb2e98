# Minimum piece size

**Problem.** A peer forwards a piece only after it has verified all of it. At 2 Mbit/s each hop takes 66 ms for 16 KiB and 4.2 s for 1 MiB. Small pieces cost more hashes and more messages.

[trade-offs-on-real-processes.md](trade-offs-on-real-processes.md) has the same comparison with real daemons. The tables here are **simulation**, on base commit 6fcbd07 unless stated. The alternatives are in commit 200778e. [distribution-design.md](distribution-design.md) gives the method and the noise.

`PIECE` sets the size in KiB. Windows, backlog limits, request sizes, timeouts and the delay target grow with it.

| Option | p99 of seeds 1, 2, 4, 8, s | p99 / bound | p50, s | Server / compulsory (worst) | Control / demand | Duplicate / demand |
|---|---|---|---|---|---|---|
| **16 KiB** | 17.6, 19.4, 22.1, 18.4 | 1.89 | 17.1 | 1.68 (1.93) | 3.3% | 0.1% |
| 32 KiB | 18.4, 19.4, 21.2, 18.9 | 1.91 | 16.9 | 1.69 (1.80) | 2.7% | 0.1% |
| 64 KiB | 21.4, 22.3, 24.3, 20.4 | 2.16 | 17.4 | 1.60 (1.71) | 2.3% | 0.5% |
| 256 KiB | 68.6, 53.2, 49.9, 47.6 | 5.44 | 27.5 | 1.82 (1.97) | 2.9% | 4.4% |
| 1,024 KiB | 94.9, 94.5, 178.1, 96.6 | 11.12 | 41.8 | 3.56 (4.14) | 2.7% | 14.8% |
| **16 KiB**, 100 ms | 18.8, 21.3, 23.8, 20.9 | 2.06 | 17.9 | 1.68 (1.83) | 3.5% | 0.1% |
| 32 KiB, 100 ms | 21.1, 20.8, 24.0, 20.9 | 2.12 | 17.8 | 1.57 (1.78) | 2.9% | 0.1% |

Large pieces also distort the delay samples of the uplink controller. To separate that effect, these runs pace every peer at 90% of its true link rate (`KNOWN=1`, `FIXEDRATE=0.9`):

| Option | p99 of seeds 1, 2, 4, 8, s | p99 / bound | p50, s | Server / compulsory (worst) |
|---|---|---|---|---|
| 16 KiB | 22.0, 21.4, 23.1, 21.6 | 2.16 | 18.1 | 1.64 (1.82) |
| 64 KiB | 21.1, 22.4, 24.4, 24.9 | 2.27 | 17.2 | 1.64 (1.88) |
| 256 KiB | 40.2, 35.3, 37.6, 42.0 | 3.83 | 20.8 | 1.78 (1.90) |
| 1,024 KiB | 73.0, 79.3, 107.9, 76.9 | 8.16 | 37.4 | 2.95 (3.94) |

**Decision.** 16 KiB. 32 KiB is about equal and would halve the piece count, so it is the first change to try if CPU time per piece becomes the limit. From 64 KiB the tail grows. Real daemons agree: 32 KiB had the same p99 and saved at most 8% of the CPU time, and 64 KiB added 2 to 4 s.

**Failures.** The first 256 KiB runs ended with honest peers banned for withholding, because the 30 s stall timeout had not been scaled. Without pacing (`UNPACED=1`), 256 KiB gave 6.77 x bound and 1,024 KiB gave 10.26.

**Limit of the model.** A simulated link sends a piece as one unit, so other sessions' messages wait behind all of it. Real connections interleave packets. The effect is moderate: with real daemons, 256 KiB gave a p99 of 59 and 42 s on seeds 1 and 2, and 1,024 KiB over 90 s on seed 2.
