# The storm's trade-offs on real processes

**Problem.** The [distribution design](distribution-design.md), the [piece size](piece-size.md), the [neighbors](neighbor-selection.md), [relays](relays.md) and [supplementary leases](supplementary-leases.md) were selected in a simulator without loss, TCP or CPU cost. This entry repeats each comparison with real daemons, one change at a time. Trees exist only in the simulator and were not repeated.

**Result.** No default changes. Relays, supplementary leases and small pieces are confirmed. The lead of offers over mesh pull is smaller than simulated. Sessions kept between generations and the weight by uplink show no clear gain in p99.

## Method

The reference storm with 250 peers, on 32 virtual AMD EPYC cores that ran nothing else. The harness of commit 92b0dbf measured every binary and verified every file. The variants alternated, in a different order for each seed.

```sh
pkgswarm-bench storm --peers 250 --seed N --binary BINARY --timeout 90s --brief --output-directory results \
    [--environment PKGSWARM_TUNE_PULL=1] [--round-trip 40ms,150ms]
```

Seeds 1, 2 and 4 have bounds of 9.1, 10.6 and 11.9 s. The scheduler was tuned on them, which favors the base. Each row is one run, and all 53 runs are listed. Times are in seconds. Received / needed is from the interfaces and includes relayed bytes. Peer CPU is the CPU seconds of all peers in the timed run.

**Noise.** Three base runs of seed 1 span 0.4 s in p99, 0.5 s in p50 and 1.3 s in the maximum. Most other variants ran once for each seed, so a difference under about 1 s means little.

## Constants of commit 92b0dbf

Each variant is that commit with one edit under `internal/`:

| Variant | Edit |
|---|---|
| 32 KiB pieces | `index/blob.go`: `MinPieceSize = 32 << 10`. Windows and timeouts are not scaled. |
| Half, twice the sources | `scheduler/announce.go`: `SourceCount: (sourceCount+1)/2` or `2*sourceCount`. `sourcetable/cover.go`: `TargetContactCount` 32 or 128. |
| Uplink ignored | `sourcetable/peer.go`: `capacity` is the square root of `defaultUploadRate` for every peer. |
| No idle sessions | `scheduler/neighbor.go`: `findDisconnectReason` returns `ErrSurplus` for a remote neighbor after 1 s without a transfer, if there is no download and no subscription. `scheduler/scheduler.go`: `idleMaintenanceInterval` is 0.5 s. |
| No relays | `scheduler/recruit.go`: `recruitRelays` does nothing. |
| No supplements | `scheduler/announce.go`: `requestSources` sets `slow = false`. |
| Share 1.2 | `sourcetable/supplement.go`: `supplementShare = 1.2` instead of 0.62. |

No upgrade failed, and no run reached 95% host CPU. During the runs marked *, other virtual machines delayed the cores, and the idle round trip had a p99 of 8 to 25 ms. They were repeated.

| Variant | Seed | p50 | p99 | Maximum | Server / compulsory | Received / needed | Peer CPU | Peak host CPU |
|---|---|---|---|---|---|---|---|---|
| **Base** | 1 | 13.5 | 17.9 | 36.9 | 1.80 | 1.130 | not recorded | 82% |
| | 1 * | 13.3 | 18.4 | 35.9 | 1.82 | 1.132 | 190 | 88% |
| | 1 | 13.0 | 18.3 | 37.1 | 1.82 | 1.129 | 140 | 79% |
| | 2 | 12.3 | 17.6 | 17.9 | 1.29 | 1.127 | 128 | 75% |
| | 4 | 13.7 | 19.8 | 20.8 | 1.48 | 1.136 | 132 | 76% |
| 32 KiB pieces | 1 * | 14.4 | 17.3 | 39.5 | 1.85 | 1.128 | 172 | 92% |
| | 1 | 15.0 | 17.7 | 37.6 | 1.81 | 1.124 | 129 | 80% |
| | 2 | 12.8 | 17.7 | 18.0 | 1.34 | 1.125 | 120 | 77% |
| | 4 | 13.7 | 20.5 | 21.8 | 1.43 | 1.134 | 134 | 79% |
| Half the sources | 1 * | 15.1 | 18.6 | 33.8 | 1.79 | 1.130 | 144 | 78% |
| | 1 | 15.3 | 18.7 | 35.5 | 1.79 | 1.125 | 133 | 72% |
| | 2 | 12.8 | 19.0 | 19.8 | 1.34 | 1.119 | 117 | 70% |
| | 4 | 13.5 | 20.9 | 22.1 | 1.45 | 1.130 | 132 | 76% |
| Twice the sources | 1 * | 13.3 | 17.9 | 37.2 | 1.77 | 1.141 | 201 | 94% |
| | 1 | 13.3 | 16.7 | 23.5 | **2.24** | 1.140 | 146 | 88% |
| | 2 | 13.0 | 17.6 | 18.1 | 1.32 | 1.136 | 154 | 73% |
| | 4 | 13.7 | 21.1 | 21.3 | 1.38 | 1.145 | 174 | 94% |
| Uplink ignored | 1 * | 14.3 | 17.0 | 30.4 | 1.79 | 1.132 | 168 | 81% |
| | 1 | 13.4 | 17.3 | 31.1 | 1.81 | 1.133 | 124 | 77% |
| | 2 | 12.0 | 17.4 | 18.3 | 1.35 | 1.124 | 128 | 75% |
| | 4 | 13.3 | 19.9 | 20.6 | 1.37 | 1.139 | 132 | 77% |
| No idle sessions | 1 | 15.4 | 18.2 | 31.8 | 1.81 | 1.125 | 150 | 88% |
| | 2 | 13.0 | 18.0 | 18.5 | 1.30 | 1.126 | 140 | 84% |
| | 4 | 15.1 | 20.9 | 21.1 | 1.57 | 1.134 | 152 | 68% |
| No relays | 1 | 14.2 | 17.0 | 27.9 | 1.72 | 1.123 | 134 | 80% |
| | 2 | 12.6 | 22.2 | 22.5 | 1.35 | 1.115 | 125 | 75% |
| | 4 | 12.7 | 24.3 | 24.8 | 1.37 | 1.115 | 131 | 81% |
| No supplements | 1 | 14.3 | 18.9 | 58.6 | 1.27 | 1.131 | 133 | 73% |
| | 2 | 12.4 | 17.4 | 42.3 | 1.14 | 1.127 | 129 | 73% |
| | 4 | 14.1 | 20.1 | 20.9 | 1.27 | 1.141 | 135 | 76% |
| Share 1.2 | 1 | 14.0 | 16.4 | 25.0 | **2.26** | 1.131 | 135 | 78% |
| | 2 | 12.7 | 18.0 | 18.2 | 1.31 | 1.125 | 141 | 76% |
| | 4 | 13.8 | 20.7 | 21.5 | 1.46 | 1.138 | 134 | 78% |

- **Relays** save 4.5 s of p99 on seeds 2 and 4 and add 0.8 to 1.8% of the demand. The simulator predicted 2 to 5 s on the same seeds. On seed 1 the run without them was faster, by 1 s in p99 and 9 s in the maximum; the cause was not investigated.
- **Supplementary leases** barely move the p99, as simulated. They lower the maximum by 22 and 24 s on seeds 1 and 2, for 0.15 to 0.55 x compulsory bytes. A share of 1.2 helps only seed 1, and there it exceeds the limit of 2.
- **32 KiB pieces** have the same p99, a p50 up to 2 s longer, and at most 8% less CPU time.
- **Half the sources** cost 0.4 to 1.4 s of p99, and 2 s of p50 on seed 1. The simulator showed no cost. **Twice the sources** have no consistent gain and use 4 to 32% more CPU time. One of their runs exceeded the server limit, for an unknown reason, so its short tail is not a gain of the source count alone.
- **Ignoring the uplink** gained 1 s of p99 and 6 s of the maximum in both runs of seed 1, and nothing on the other seeds. This is a weak test: the earlier generations use unshaped links, so peers begin without a measurement of their shaped rate. A comparison with `--shaped-history` on new seeds should precede a change.
- **Idle sessions** save 0.7 to 2.4 s of p50, and 0 to 1.1 s of p99. The base has an advantage here: the storm begins 2 s after the previous generation, before the 30 s timeout reduces the idle sessions to 24.

### With round trips of 40 to 150 ms

| Variant | Seed | p50 | p99 | Maximum | Server / compulsory | Received / needed | Peer CPU | Peak host CPU |
|---|---|---|---|---|---|---|---|---|
| **Base** | 1 | 15.0 | 18.7 | 42.5 | 1.81 | 1.138 | 130 | 69% |
| | 2 | 14.4 | 20.1 | 20.5 | 1.34 | 1.128 | 132 | 55% |
| | 4 | 15.9 | **24.0** | 25.3 | 1.49 | 1.141 | 145 | 71% |
| No idle sessions | 2 | 14.7 | 19.8 | 20.2 | 1.35 | 1.125 | 142 | 76% |
| | 4 | 16.2 | **23.7** | 24.9 | 1.53 | 1.134 | 153 | 76% |
| Offers of commit 200778e | 2 | 20.1 | **26.5** | 37.1 | 1.50 | 1.121 | 373 | 89% |

The delay costs the base 2 s of p50 and 0.5 to 4.2 s of p99. Bold figures exceed 1.5 x bound + 5 s, which is 22.8 s on seed 4. The simulated gain of idle sessions, 1 s of p99 at 100 ms, did not appear.

The emulated delay was longer than configured in four runs, which fails the harness's criterion of 160 ms: the p99 of the idle round trip was 173 to 182 ms in the base runs of seeds 2 and 4 and without idle sessions on seed 2, and 331 ms with commit 200778e.

## Alternatives of commit 200778e

This commit is older and uses about three times the CPU time, so compare these rows only with each other. **Every run peaked at 94 to 98% of the host's CPU, and those at 96% or more saturated it, each for one second.** They fail the harness's criterion, so only large differences count. Other virtual machines also delayed the cores, mostly during seed 1.

Pull and push are selected with `PKGSWARM_TUNE_PULL=1` and `PKGSWARM_TUNE_PUSH=1`. `--environment` reaches only the daemons, so the piece size was compiled in, as the default of `PIECE` in `internal/index/blob.go`. 1 MiB also needs `MaxPieceSize = 1024 << 10`.

| Variant | Seed | p50 | p99 | Maximum | Server / compulsory | Received / needed | Duplicate / demand | Peer CPU | Peak host CPU |
|---|---|---|---|---|---|---|---|---|---|
| **Offers, 16 KiB** | 1 | 17.2 | 20.6 | 43.7 | 1.73 | 1.145 | 1.4% | 395 | 98% |
| | 2 | 19.5 | 24.2 | 39.6 | 1.51 | 1.139 | 1.1% | 402 | 98% |
| | 4 | 19.6 | 25.8 | 27.4 | 1.81 | 1.135 | 0.6% | 449 | 97% |
| Mesh pull | 1 | 15.4 | 25.6 | 60.2 | 1.84 | 1.191 | 0.1% | 484 | 98% |
| | 2 | 17.3 | 23.5 | 44.8 | 1.42 | 1.189 | 0.0% | 524 | 95% |
| | 4 | 18.3 | 26.5 | 33.7 | 2.00 | 1.194 | 0.1% | 581 | 98% |
| Blind push | 1 | 30.8 | 34.3 | 54.7 | 1.92 | 2.022 | 80.5% | 580 | 95% |
| | 2 | 32.2 | 34.6 | 37.0 | 1.77 | 2.004 | 78.9% | 679 | 95% |
| 64 KiB | 1 | 17.5 | 22.7 | 72.5 | 1.77 | 1.140 | 1.8% | 403 | 98% |
| | 2 | 18.7 | 27.9 | 36.2 | 1.56 | 1.128 | 1.2% | 269 | 98% |
| | 4 | 19.2 | 28.1 | 28.9 | 1.89 | 1.131 | 1.1% | 286 | 98% |
| 256 KiB | 1 | 24.4 | 59.4 | 61.2 | 1.79 | 1.207 | 7.0% | 281 | 96% |
| | 2 | 23.0 | 42.0 | 43.2 | 1.28 | 1.189 | 6.0% | 275 | 98% |
| 1 MiB; 5 upgrades timed out | 2 | 39.5 | over 90 | over 90 | 2.23 | 1.214 | 9.3% | 257 | 94% |

- **Mesh pull** is closer than simulated. Its p50 is 1.3 to 2.2 s shorter, and its p99 is clearly longer only on seed 1. It loses on the maximum (5 to 17 s), on CPU time (23 to 30%) and on received bytes, which exceed the limit of 1.15 on every seed. It was not ported to the current scheduler, whose p50 is 2 to 5 s below pull's.
- **Blind push** receives everything twice and takes 10 to 14 s longer at p99.
- **64 KiB pieces** add 2 to 4 s of p99, **256 KiB** 18 to 39 s, and **1 MiB** does not finish. The guess that the simulator overstates the cost of large pieces was at most partly right: it gave 69 and 53 s for 256 KiB, against 59 and 42 s here.
