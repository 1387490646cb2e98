# Baselines: nginx and libtorrent on the same trace

## Problem

The targets are ratios to plain mirrors and to tuned BitTorrent, so a weak baseline would flatter pkgswarm.
The figures that the targets were set on, for a trace with a bound of 9.5 s, are p50 255 s and p99 425 s for
nginx, and p50 25 s and p99 40 s for libtorrent.

## Measurements

250 peers, seed 1, bound 9.1 s, one run each, on 32 cores shared with other work.

| System | p50, s | p90, s | p99, s | Server bytes / compulsory | Mean host CPU |
|---|---|---|---|---|---|
| nginx | 289 | | 412 | 88 | 92% |
| libtorrent, machines join at the acknowledgement and upload until their start | 33 | 40 | 48 | 10.1 | 62% |
| libtorrent, machines join at their start | 27 | 34 | over 55 (the run's timeout; 3 machines) | 8.6 | 59% |
| The same on a saturated host (invalid) | 69 | 92 | 104 | 9.4 | 99% |

## Decision

Machines join at their start. Joining early was meant to help, by offering stored files sooner, but the p50
and the p90 were 6 s worse.

## Open points

- In both valid variants, two or three reachable machines finished long after the rest; in the first, the
  network was almost idle for their last 30 s. The cause was not found. Three such machines decide the p99 of
  250, so a comparison should also quote the p90 and the earlier 40 s.
- Server bytes are higher than the earlier 3.2 to 3.5 times. These mirrors seed unchanged files from the
  start, and this trace has fewer compulsory bytes.
- The libtorrent nodes use 490 to 750 CPU seconds per run, so other load on the host hurts them most.
- nginx needs `keepalive_timeout` above its default of 75 s. With the default, one connection was closed
  between two requests.
