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
