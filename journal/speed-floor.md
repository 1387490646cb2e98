# Speed floor

## Problem

A client that waits must not be slower than with the mirror alone, yet a storm must not move to the mirrors. A peer knows
neither its downlink nor the mirrors' capacity. With one 2 Mbit/s holder, a 100 MB package took minutes beside an idle mirror.

All figures are simulated.

## How much to take from a mirror

| Design | One slow holder (mirror alone 8.5 s) | Holders that can fill the downlink: server MB of 300 |
|---|---|---|
| Fill the window; cap the mirror at the peak rate minus 1.2 x the neighbors' rate | 8.6 s | 290 |
| **Probe for 1 s, then use mirrors only to stay within 0.6 s + 12% of the peak rate's time** | 9.4 s | 17 |

The cap failed because the neighbors' pacers yield to the mirror's queue, so their rate never grew. They need pauses.

## Who decides: the peer or the tracker

Both were built, and both are kept. The peer pauses when mirrors deliver under half of what its neighbors do. The tracker counts
votes and refuses grants while too many clients wait. It also divides the signed mirror rates, which no peer can do alone.

| Against both together, 11 random seeds and 4 reference storms | p99 | Server bytes |
|---|---|---|
| Peer's control only | 0.99; 1.00 | 1.21; 1.02 |
| Tracker's grants only, pushed again when few wait | 0.96; 1.00 | 1.20; 1.02 |

Each adds about the same saving. Votes were chosen over byte counts, because a minority cannot move a majority. An estimate of the
mirrors' capacity from peak rates was rejected on paper: slow clients would make idle mirrors look full.

## What went wrong

- The first version started with a 1 MiB window. The mirrors stayed full for the whole reference storm, and requests held pieces
  that neighbors had: p99 +39%. With 128 KiB it was -2%.
- It also sent 4 times the old server bytes on random workloads. Many of those mirrors lacked the new files, so stock apt could
  not have finished anyway. A 404 now limits spare use to late files.
- A peer whose neighbors filled its downlink voted that the mirrors were congested. Such peers now abstain.

## What remains

With spread starts and idle mirrors, the floor took 6 to 37% of the bytes from them on the seeds that were traced, and 5 of 40 new random seeds exceed the
server limit. A short job ends before its neighbors have shown their rate. An operator who wants fewer bytes signs a rate.

## Found with real processes

Beside holders that can fill the downlink, the mirror sent 108 to 276 MB of 300, where the simulator showed 17. A trace showed
that the download was "late" and spent the supplement budget, although its downlink was full. In an idle swarm it now asks for none.
The trace also showed a peak rate 12% above the link's, from its initial burst, so the slack is now 16%. Six runs then took 14 to 18 MB,
except one with 130 MB, which was not traced. A single slow holder now costs 10.4 s against a floor of 11.9 s.

A slow holder on the LAN kept a client from the mirror altogether: 13 s against 0.24 s. Late files now use it; only a unit test checks that.
