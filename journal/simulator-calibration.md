# Why the simulator overstated offload

## Problem

With the scheduler of 0.2.1, the simulator's offload was 22 to 34 points above that of real processes beside fast mirrors, while
its p99 was right. A scheduler that is tuned on it would be tuned for the wrong network.

## Evidence

The reference is 16 real runs at commit 4d1b5776 on an otherwise idle machine with 32 cores: four scenarios, run
together, on seeds 8102, 8103, 8105 and 8106. By reason, the first copies agreed within 10%; the whole difference was spare mirror capacity.

The debug log of a peer with a 20 Mbit/s downlink showed the cause. The mean time from accepting a piece to receiving it rose from 0.1 s to 5 s while the
peer used a mirror. Sessions select Reno, and the mirrors have the kernel's default, here BBR. The scheduler keeps a second
of data requested from mirrors, which overflows a downlink queue of 100 ms. BBR ignores the losses; Reno halves its window and waits for
timeouts. The neighbors then look slow, and the scheduler requests more from mirrors. The simulator had the opposite: lossless sessions, and
mirrors that backed off at a full queue and forgot their window when idle.

This is also a fault of the product, since a mirror's operator chooses its congestion control.

## Each change by itself

Simulated minus real offload, in points, as a mean over the four seeds. The ratio of the p99 is in parentheses.

| Model | Installs, 40 peers | Day, 50 | Day with prefetch, 40 | Reference storm, 50 |
|---|---|---|---|---|
| Before | +22.2 (1.18) | +24.1 (0.99) | +8.6 (0.96) | -1.1 (0.97) |
| A. Servers use BBR's window | +17.0 (1.21) | +18.8 (0.95) | +7.0 (0.94) | -1.4 (0.96) |
| B. Sessions lose packets at a full downlink, up to 25% | +10.4 (1.21) | +3.3 (1.10) | -2.9 (1.10) | -1.8 (1.10) |
| C. Initial state, see below | +9.7 (0.95) | +23.4 (0.99) | +8.7 (0.95) | -0.6 (0.97) |
| A, B and the servers' retransmissions | +1.4 (1.22) | -12.0 (1.07) | -10.8 (1.01) | -1.8 (1.09) |
| All, with losses up to 5% | -3.8 (0.93) | +8.5 (0.99) | +0.3 (1.01) | -1.3 (1.01) |
| All but the retransmissions, up to 10% | -4.2 (0.91) | +5.4 (1.01) | +0.7 (0.99) | -1.5 (1.02) |
| All but A, up to 10% | +0.2 (0.95) | +10.6 (1.02) | +3.0 (0.99) | -0.9 (1.04) |
| **All, up to 10%** | **-5.2 (0.92)** | **+2.5 (1.01)** | **-1.1 (1.00)** | **-1.6 (1.03)** |

C: an online peer without lists already has the piece index and the sessions that brought it, and peers have tried 16 sessions, not 8.
All rows but the first also have the measured size of the compressed `Packages`, 158 bytes for each package instead of 135.

The loss rate is the share of the bytes in flight that fits neither the path nor the queue. The links stay lossless queues of whole
messages, which overstates the backlog behind a large piece; the cap on the rate corrects that, and is the only fitted parameter.
A simulation of single packets would need no cap, but has 11 to 180 times as many events for each piece.

## Check with another scheduler

The model was then compared, unchanged, with the scheduler of commit 408ca113, which leaves common files to peers. The real runs shared their host with other work.

| Scenario, seed | Offload, simulated; real | p99, s |
|---|---|---|
| Installs, 8102 | 54.0; 57.1 | 11.3; 11.2 |
| Installs, 8103 | 56.3; 58.6 | 10.2; 9.6 |
| Day, 8102 | 60.8; 56.0 | 18.9; 18.5 |
| Day, 8103 | 60.7; 61.5 | 13.1; 13.8 |

Three scenarios that were not used for the fit, at commit 489ab840, on seeds 8111 and 8112. The host was saturated during the real runs, so their times are only indications.

| Scenario, peers | Offload, simulated; real | p99, s |
|---|---|---|
| `production-storm`, 24 | 58.1; 64.6 and 68.4; 74.7 | 53.8; 62.6 and 36.7; 46.3 |
| `security-fix`, 20 | 92.4; 92.8 and 93.9; 94.1 | 47.9; 47.7 and 47.7; 40.6 |
| `ephemeral-installs`, 50 | 45.5; 44.3 | 10.7; 13.0 |

## Wrong guesses

- The order in which apt reads its files. The gateway prioritizes a piece only after 15 s.
- A pause between the refresh and the download, which would start a second probe of the downlink. The emulated client has none. Real apt has one.
- Disk and daemon start. The runs use `/dev/shm`, and the installs, whose daemons are already running, had the same error.

## What remains

- A single seed still differs by up to 16 points with the old scheduler, whose feedback loop amplifies small differences.
- The p50 of the reference storm is 17% too low, and 35% on seed 9113 with 100 peers (13.1 against about 20 s). That comes from the test bed,
  which plays the earlier generations seconds before the storm. With `--restart-peers` the real p50 was 14.2 s, and with `--idle-time 125s` also 14.2 s;
  the p99 was 27.6 and 28.4 s against a simulated 28.1 s (single runs on a busy host). The likely state is the neighbors' reported upgrade sizes, which last
  2 minutes and decide which upgrades count as short. The default stays, so that results remain comparable with earlier ones.
- A real comparison of BBR with CUBIC mirrors (34.8 against 41.9% offload) ran on a saturated host, and proves nothing.
