# Offload

## Problem

With idle, fast mirrors, servers sent 26 to 88% of the bytes. The [speed floor](speed-floor.md) measured the downlink by
filling it from the mirrors for a second, and a second of a fast link is most of an upgrade. The floor of a file with 4
connectable holders is now the larger of 6 s and 1.35 x stock apt + 3 s.

## The latest schedule that keeps the floor

The peer does not know the time x that the mirror would need. If mirrors start at t with a share f left, the wait is
t + f x, which must be within max(6, 1.35 x + 3) for every x. The worst case is x = 2.2 s, so t = 6 - 2.2 f. That is a
line from no bytes at 3.8 s to all at 6 s. With margins it runs from 3 s to 5.5 s, and mirrors get requests only for
the bytes by which the wait is behind it. Peers that would finish by 5.5 s are never behind, so no rate is predicted.

A slow downlink is behind that line whatever the mirrors do. When the peak rate has not grown by 15% in 0.6 s, it is taken
for the downlink's, and the line stretches to 1.2 times the time at that rate.

| Simulated, seeds 8101 to 8103; server MB (limit), p50, p99 | Before | Schedule and background class |
|---|---|---|
| `production-day`, 200 peers | 1,727 (735), 3.0, 18.8 | 566, 3.3, 18.6 |
| `production-day-prefetch` | 573 (340), 0.0, 13.5 | 289, 0.0, 14.5 |
| `production-storm`, 60 peers | 2,353 (297), 13.3, 43.4 | 850, 17.0, 44.5 |
| `production-installs` | 537 (330), 3.9, 10.5 | 233, 4.8, 10.3 |
| `ephemeral-installs` | 1,535 (507), 4.2, 11.0 | 620, 5.2, 11.1 |
| `fast-holders` | 14.8, 26.0 | 2.1, 25.9 |
