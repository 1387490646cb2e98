# An expected failure for each known issue

## Problem

Eight known issues had no test that fails, so nothing would tell when one was fixed. Two expected failures in Go had no row,
and the manual's P7 excused two deviations from the promise instead of listing them as bugs.

## Decision

One helper marks an expected failure in Go, and a test compares its callers with the page. The scheduling issues run in the simulator.
Small constructed traces miss their limits by a wider margin than scaled-down benchmarks do, and cost a tenth as much. Several have a control
without the trigger. The tests of server bytes require that the stated reason explains half of the excess.

The constructed traces showed three misses of P7 that no benchmark had: [a regression](bugs/new-file-ignores-idle-mirrors.md), the longer floor
for a rare file with many downloaders, and a storm of 80 MB on uplinks of 2 Mbit/s. The cause of the last was not traced.

The slow storm of a large package is only a [missed target](storm-tail.md). With 10 peers its p99 was 1.1 to 1.7 times the limit on four seeds,
but only one of those was limited by the peers' uplinks, so it has no test and no row.

## The restart of all trackers

`production-storm` with 30 peers sent fewer server bytes with a restart than without, on three seeds. The [earlier guess](tracker-cpu.md#all-trackers-restart) was that
clients without contacts fall behind. The constructed trace has 6 clients, 12 holders and 200 idle peers:

| Longest handshake | Server bytes | Reason |
|---|---|---|
| No restart | 2 kB | |
| 1 s | 29 MB of 48 | `rare_file` |
| 6 s | 5 MB | `rare_file` |

So a quick reconnection costs more. Waiting clients return before the holders, and the tracker's counts make the file look rare.

`TestHeldFileComesFromPeersInTimeWhenAllTrackersRestart` has 12 clients and busy mirrors. Without the deferral of leases, servers send 2.1 MB instead of 0.14.
Without the early reconnection, the p99 is 5.5 s instead of 2.9. Removing the retry time changed the bytes of 18 traces by under 3%, so no simulated test detects that.

## The hole punch

Between routers that reject with ICMP errors, punches failed only if both ends started within about a round trip: 6 of 36, against 0 of 84 otherwise.
Linux limits those errors to a burst of six, so the first end soon stops redialing. Without that limit, with a round trip of 2 ms and the second end 1 s late, 6 of 6 failed.

## The overloaded tracker

`pkgswarm-bench tracker` ran 4,000 peers that upgrade within 5 s, on one tracker core. The tracker was stopped and continued for the first 9 to 11 s. One run each, on a loaded host:

| Stopped; running | Awaited p99 | Disconnections | Dials per peer | Unanswered |
|---|---|---|---|---|
| Never | 0.04 s | 0 | 0 | 0 |
| 0.9 s; 0.1 s | 11.4 s | 2,912 | 1.5 | 0 |
| 2.5 s; 0.2 s | 23.3 s | 4,831 | 3.0 | 36 |

The last run's delay is twice the fault's duration, which suggests the feedback, but it is no collapse. Each run takes 35 s and depends on the host's speed.
A smaller test could only show that a peer leaves a silent tracker, which is intended.

The model tester `limits` then showed the collapse with 8,000 peers of `pkgswarm-bench tracker` on a quarter of a core: 40 s after one pause of 8 s, 6,135 were connected.
Up to 4,096 handshakes run at once, outside the tracker's admission, and their clients give up after 5 s. That run is not in CI: it takes 3 minutes
and two idle cores, and its set-up fails on a slower host.

## Two tests that timed out once

Both ran with the race detector at the lowest priority, at a load of 200 to 375 on 32 cores.

- **`TestFaultDuringTheSyncOfAPrefixFailsOnlyTheNextCommit`** had a bug. A failed sync leaves the prefix empty, so each poll scheduled another sync just before
  it checked that none was scheduled. It passed only when the polling thread lost its processor for a whole sync: in 6 to 23 s, against 3 to 5 s now.
- **`TestHolderOfOneCorruptFileIsNotBanned`** exceeded 60 s in the first transfer of its set-up, 32 MiB, which logged no stall. That transfer needs 2.2 CPU seconds with the
  race detector. It took 3 s alone, and 6 to 15 s in 16 runs that shared two busy cores eight at a time, with the same CPU time. The timeout was not reproduced.
  Starvation is the likely cause, and the test is unchanged.
