# Filling an uplink of unknown rate

## A window, as in LEDBAT (commit 2565eeb)

One window covered all sessions and followed the one-way delay of offers.

On real `tbf` links with 100 ms queues the delay never rose enough, and the window grew
to its limit of a second. Pieces took 1.2 to 2.5 s, priorities had no effect, and seed 1
had a p99 of 28 to 31 s against 21 to 22 s in the simulator. The data waited in socket
buffers, where a probe on another connection does not see it. A limit of 0.2 s of the
delivery rate brought pieces to 0.3 to 0.8 s.

In the simulator that limit left uplinks at 92%. Receipts return through the receivers'
full uplinks, and a window stalls on their jitter. Eight variants of gains, limits and
pacing inside the window (commit 951bcd9) stayed between 87 and 95%.

## Pacing (chosen)

A proportional-integral controller sets a rate, and the window is only a safety limit.
The simulated plateau is 99%. The first real comparison, alternating on an idle machine,
showed no gain in p99 (window 20.2 and 22.8 s, pacing 21.7 and 22.1 s on seeds 1 and 8),
because the safety limit was too wide again. It is now narrow while there is a queue and
twice as wide while there is none.

| Later change | Effect |
|---|---|
| Reno instead of BBR on sessions (100 real peers, one pair of runs, busy host) | p50 16.2 to 15.4 s, p99 18.4 to 17.8 s, duplicates 13 to 7 MB |
| Probing while pieces are queued, not only in flight | After yielding, the rate had stayed at 0.15 of 5 Mbit/s; then 2.9 |
| Second source for the last pieces after 0.8 s | Duplicates rose from about 35 to 79 MB; it is 1.2 s |

## Weaknesses

Recovery after yielding takes seconds, and alone on a 5 Mbit/s link with a deep buffer the
rate oscillates. Scheduling delay on a saturated host looks like a queue and lowers the rate.

## Round trips of 40 to 150 ms

The simulated plateau was 90% instead of 97%. Sampling every idle uplink for its cause showed that the
20 Mbit/s links waited for the window 9 to 11% of the time, and the slow ones for answers 2 to 6%. A session
that is used now and then is in TCP slow start, so a receipt takes several round trips.

| Five seeds with delay and three without | p99 / bound |
|---|---|
| Base | 1.88 |
| The window grows by 1.5 round trips | 1.84 |
| The queue of offers also grows by one (chosen) | 1.82 |
| Twice both | 1.83 |
| The chosen one, with more offers and a delay target of 35 ms | 1.84 |

The round trip is the mean of the neighbors' least answer times. The answer time itself includes queues, so a
window that grew with it would feed them.

## An uploader's own piece is not a queue

Three 2 Mbit/s holders of a 64 MB file sent at 40% of their links once the storm was over. That file has 32 KiB
pieces, so a probe behind one waited 131 ms, and the controller lowered the rate although the link was idle most of the time.
Samples that leave before the last piece should have left, but for an allowance, are now ignored.

| Allowance (8 simulated traces) | p99 / bound | Maximum / bound | Slowest upgrade of seed 13 |
|---|---|---|---|
| Unlimited, as before | 1.93 | 2.97 | over 150 s |
| 16 KiB | 1.90 | 2.78 | 129 s |
| 8 KiB (chosen) | 1.86 | 2.75 | 109 s |
| 4 KiB | 1.87 | 2.69 | 111 s |

The last two rows also had room for two large pieces in the window. That gained nothing at 16 KiB (1.89, 128 s), and was dropped.
Subtracting the piece's time at an estimated link rate was rejected on paper: behind a competing upload that estimate is low, and would hide the queue.

## Yielding to an upload that starts later

In `bufferbloat` a competing upload kept 78, 84 and 78% of the link (seeds 311 to 313), against a target of 80%.
CUBIC builds its queue slowly, and a delay of 100 ms lowered the rate by only 15% in each second.
The variants ran side by side on a busy host. The cost is the mean p99 of `simulate --peers 250`, seeds 1 to 8.

| Variant | Competing upload keeps, % | Simulated p99 |
|---|---|---|
| Before | 70, 74, 85 | |
| A five times higher integral gain beyond 60 ms of error | 88, 87, 88 | +5.2% |
| A five times higher gain after 0.8 s above the target | 92, 91, 94 | +7.7% |
| After 1.5 s | 93, 91, 91 | +2.2% |
| After 1.5 s above twice the target | 86, 81, 92 | +0.7% without seed 6 |
| After 2 s (chosen at first) | 93, 84, 91 | +0.6% without seed 6 |

Seed 6 varies between 28 and 32 s with any change; the last two rows lowered it by 11%.
The size of a delay does not tell a competitor from the peer's own overshoot, which is frequent in a storm. Its duration does.

Nine more runs with 2 s kept 79 to 91%, but three added 62 to 67 ms to the ping. That looked like host load at first. In fact the
scenario's round trip differs from run to run (20 to 60 ms), and the known misses had 43 and 61 ms.
With the round trip fixed at 55 to 60 ms, four runs each on a saturated host:

| Variant | Added ping, ms | Competing upload keeps, % | Peer alone, Mbit/s |
|---|---|---|---|
| Commit 0cd539d | 0 to 11 | 72 to 85 | 2.4 to 3.8 |
| The wider window and the ignored samples above | 1 to 42 | 67 to 72 | 2.3 to 3.8 |
| + yielding after 2 s | 22 to 55 | 74 to 88 | 3.6 to 3.9 |
| + slow growth near the rate of the last long queue (rejected) | 0 to 2 | 74 to 85 | 0.6 to 2.5 |
| Instead, a startup gain of 0.12 for 4 s after a delay of 150 ms | 1 to 2 | 79 to 92 | 2.5 to 2.7 |
| + yielding after 1.5 s | 1 to 3 | 87 to 93 | 2.0 to 2.7 |
| + the full gain once a competitor has left | 16 to 47 | 78 to 82 | 3.6 to 3.7 |
| **+ a gain of 0.2 (chosen)** | 8 to 60 | 82 to 92 | 3.1 to 3.6 |

The rows with a low ping only recovered slowly after the competitor, and left half of the link unused. The chosen variant
costs nothing in simulation (p99 0.995 of that with 2 s, seeds 1 to 8). With a round trip of 26 ms it kept 88 to 91% and added 15 to 48 ms.
The rate still oscillates, so the ping target is missed in about one of four runs on the longest path, and the 90th percentile is near 250 ms.
