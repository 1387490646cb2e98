# Storms on separate machines

One machine has no real power loss, and its peers share a kernel and a processor. A run on
1,000 rented machines is expensive, so it has to work at the first attempt with few commands.

## Design

| Decision | Rejected option | Reason |
|---|---|---|
| A schedule on a common clock | A coordinator | It would have to survive the faults, and its traffic would share the measured links. |
| A synchronous journal on another file system | The checker's in-memory recorder | P2 and P3 compare events before and after a power loss. |
| Listings without package paths and hashes | Full listings | The hashes of 5,000 packages alone are 160 kB. A whole result file is at most 25 kB. |
| Suspend the origin at its acknowledgement | Time the power loss exactly | An external fault is accurate only to seconds. |
| Hash the store before the daemon restarts | `pkgswarm verify`, then `list` | `verify` fetches lost files again, which would hide a violation of P3. |

Two first attempts were wrong:

- The resumed origin host rewrote its archive. New modification times made a new generation,
  and the next publish was acknowledged 7 s after its scheduled start. It now leaves the files alone.
- Upgrades started 1 s after `publish` did. With trackers 30 to 150 ms away it takes 1.5 to 2 s.

## 100 peers

One-core virtual machines in three sites; 30 ms within a site and 80, 110 and 150 ms between them;
3 trackers and 3 mirrors; seed 1. Traffic crossed user-space tunnels on the machines' own cores, and
processor speeds can differ twofold. In these runs a third of the machines skipped every storm but
the last. With 67 upgrades, p99 is the maximum. Each column is one run: A is commit 4b61d20 with
90 s between storms, B is a16058e plus the fix below with 70 s.

| Storm | Upgrades | Bound, s | A: p50 / p99 / max, s | B: p50 / p99 / max, s | Server / compulsory, A and B |
|---|---|---|---|---|---|
| No faults | 67 | 7.7 | 13.1 / 20.6 / 20.6 | 13.4 / 15.7 / 15.7 | 1.17, 1.12 |
| No faults | 67 | 6.6 | 16.8 / 25.1 / 25.1 | 16.7 / 21.8 / 21.8 | 1.38, 1.57 |
| Power loss (survivors) | 64 | 6.6 | 18.4 / 24.5 / 24.5 | 18.8 / 25.1 / 25.1 | 1.37, 1.36 |
| Partition of 30 s | 67 | 5.7 | 19.5 / 42.3 / 42.3 | 21.4 / 42.8 / 42.8 | 2.06, 2.02 |
| No faults | 100 | 10.9 | 20.5 / 25.6 / 34.4 | 20.6 / 22.2 / 22.9 | 1.30, 1.32 |

Neither run had a violation or a failed upgrade. Run A missed the p99 limit in all three storms
without faults, and run B in the last two (limits 14.9 and 21.4 s).

**False LAN neighbors.** In run A a peer with 23 sources took its last 13 s from one 2 Mbit/s
neighbor. All machines shared a subnet, so only TCP's minimum round trip distinguished a LAN, and a
peer prefers a LAN holder to every other source. A simultaneous open can yield a sample near zero:
in run B, 5 of 2,094 ends of hole-punched sessions measured under 10 ms. Such a session no longer
counts as LAN. The runs differ in other commits too, so this is not the gain of the fix alone.

**Idle machines.** A machine that skips a storm uploads little, but the bound counts its uplink.
Without those uplinks the second storm's bound is 9.3 s, not 6.6 s. To be comparable with the
reference storm, storms without faults now include every machine. Using idle uplinks for popular
files remains open.

**Ramp.** In run A's last storm the two slow classes used over 80% of their uplinks from second 4,
but the fast class only from second 7.
