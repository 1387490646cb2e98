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

## 1,000 machines

Commit f23e8df, seed 41, 90 s between storms, 984 peers on one-core virtual machines, and the same
sites. The checker found no violation in 178,967 events.

| Generation | Faults | p50 / p99 / max, s | Bound, s | Server / compulsory |
|---|---|---|---|---|
| 9 | None | 15.8 / 18.1 / 76.3 | 8.0 | 1.50 |
| 10 | Power loss | 21.1 / 25.2 / 25.3 | 2.4 | 1.80 |
| 11 | None | 16.4 / 18.9 / 20.5 | 8.2 | 1.43 |
| 12 | Late partition | 10.8 / 12.8 / 21.3 | 1.7 | 1.15 |
| 13 | None | 13.9 / 28.0 / 55.9 | 6.0 | 1.61 |

The tunnels delayed the first packet to a host not contacted for 30 s. In the storms
without faults p99 was 2.3, 2.3 and 4.7 x bound; 250 peers on one machine reached about 2.0. That
comparison changes the size, the seed and the round trips at once. The causes below are read from
one run's reports, without a control run, and describe that commit. Seconds count from the first upgrade's start.
The machines' total CPU use never exceeded 33%, and the sites' medians differed by 0.3 s at most in these storms.

**Generations 9 and 11 miss by 1.2 and 1.5 s: the ramp.** Both needed 7.9 GB, and the peers' uplinks
total 565 MB/s. Generation 9's bulk ended at about second 21:

| Use of the uplinks | Seconds |
|---|---|
| Needed bytes | 14.0 |
| Headers, acknowledgements, control messages, duplicates and relaying | 1.9 |
| Unused in the first 7 s | 4.1 |
| Unused later | about 1 |

From second 10 every class used about 90% of its uplinks or more, so only the start has much to gain.
The origin was almost idle until second 3, and reached 90% at second 5. No new package can move before
the index refresh (p99 1.6 s; 2.9 s in generation 11), a tracker reply and a session with the origin.
Each takes round trips of up to 150 ms, and a new connection may also get the tunnels' first-packet delay.
The 100-peer runs had no such delay and a similar ramp, so the round trips are the likelier cause.

**Generation 13 misses by 14 s: small rare files wait at the origin.** It had a new 64 MB package
with four requesters. The bound omits the largest 1% of upgrades, but the origin still has to send
that package. The peers' uplinks fell below 10% at second 20, with 186 upgrades unfinished, while
the origin stayed near 90% until second 28. By second 30 it had sent 141 MB; the compulsory bytes
without that package were 50 MB. The upgrades at p99 waited 14 to 22 s for one file of under 1 MB
with three or four requesters. The origin offers popular blobs first, so these files probably queued
behind the large package. The next experiment is to order first copies by requesters per byte.

**The maxima: large files with few requesters.**

- The same four peers needed over 160 s for untimed generation 5, which also replaced that package.
  While sampled, they received about 300 kB/s each, the rate of one another's 2 and 4 Mbit/s uplinks,
  although the mirrors were nearly idle. Their upgrades to generation 9 therefore started over 70 s late, which is its maximum.
- In generation 13 they received up to 4.8 MB/s until second 30, then mostly under 0.7 MB/s, and waited
  44 to 56 s. In generation 12 a lone requester got 64 MB from the origin in 21 s.
- One upgrade of generation 9 took 64 s for a 13.8 MB file with one 2 Mbit/s holder. It got nothing
  from the servers, which ended 24 MB under their limit. This is the open problem of
  [supplementary-leases.md](supplementary-leases.md).

**The partition missed its storm.** Requested to begin with the publish, it reached the trackers 19 s
after it, when 658 of 659 upgrades had finished. Changing the network of 1,000 machines took 13 to 48 s.
A repeat should request it 15 s before the publish, in a storm with more demand.

**Disturbances.** The servers started about 50 s late, and the tunnels of some machines were reported
missing or unresponsive during the untimed generations. One of these peers had the sixth-longest wait of generation 9, 21.7 s.

## 1,000 peers on 50 machines

docs/multi-host.md at commit 0cd539d has the set-up and the tables. The causes below are
read from single runs. Seconds count from the start of the publish.

**Density.** A rehearsal put 20, 25 and 40 peers on four-core machines. Their CPU use in a storm was
about 57%, 59% and 91%, and the site with the saturated machine had a p99 of 20.4 s against 16.8 s.
The runs therefore use 20. The machines' network drops foreign addresses, so the namespaces need an
overlay; the kernel had VXLAN, but neither IP-in-IP nor GRE.

**Seed 303: a lost lease.** A 64 MB package of untimed generation 8 had 22 requesters, and 10 lagging
ones later. After 125 s none had completed it. Each took under 2 MB from the mirrors. Only two, with
4 Mbit/s uplinks, received pieces from the origin, at about 0.45 MB/s together. Steady progress kept the
fallback off, and more than 8 sources rule out a supplementary lease. The lease holder delegated ranges
to any subscriber and preferred fast ones, which include relays. A relay never requests pieces from a
mirror, so its ranges were lost. A unit test confirms this defect, and leases now go only to downloaders.
That it caused this failure is an inference from the byte counts. The other 968 upgrades ended by second 40.
`simulate --mirror-sync-delay 0s` with 250 peers does not reproduce the failure. On seeds 1 to 6 the fix
changed p99 by under 1 s, and the two longest maxima from 70 and 126 s to 53 and 117 s.

**Seed 302 exceeds the server limit by 2.1 MB.** For 28.2 compulsory MB the origin sent 38.6 MB, the
mirrors 12.6 MB and the trackers 7.2 MB. Counted only until the last upgrade's end, the ratio is 2.03.

**Generations 11 and 13 of seed 301 miss by 3.0 and 3.8 s: the ramp.** Without delay, p99 was 1.6 and
1.7 x bound and the uplinks reached 90% at second 6 or 7. With delay it was 2.3 and 2.7 x bound, and
they did so at seconds 12 and 9. The seeds and commits differ too. Status samples of generation 11 show:

| Second | Event |
|---|---|
| 1.5 | The peers know the head. |
| 2.5 | The origin sends its first byte. Before that, the lease holder has to try the stale mirrors. |
| 3.1 | Most peers have the 9 kB of index objects. |
| 4.0 | Most have `InRelease` and the patch too, and have switched. |
| 7.5 | The origin has 590 sessions, and sends pieces at about half of its uplink's rate. |

Origin access that comes with the first lease of a new head would avoid the mirror requests. It is untried.

**Generation 9 misses by 9.2 s: a stalled switch.** Every peer needed 6.5 to 10.7 s to switch, against
about 2.5 s in generation 11. The origin and the peers were idle meanwhile, and the mirrors became busy
4 s after the head, which matches the fallback without a lease. The cause is unknown. The stall
did not recur in the three storms that were sampled. [generation-switch.md](generation-switch.md#a-stalled-switch) has a later reproduction.

**The partition.** The origin sent almost nothing for about 4 s after it began, although two sites
could still reach it. Three peers of the separated site needed 138 to 145 s for a 64 MB package that
the other sites had by second 65; they received about 0.4 MB/s from peers. One also read exactly 64.0 MB
from mirrors, in addition to 70 MB from peers and the origin. None of this is explained or fixed.

**The other maxima.** In generation 9 one peer was still upgrading to generation 8. In generation 13 four
peers took 47 to 49 s for the same 64 MB package, which had 13 slow holders, and got nothing from the servers.

The lease fix was later compared in simulation, with 800 peers and mirrors in sync. The maximum of seed 3 fell from
69 to 30 s, and that of seed 13 stayed at 37 s. Server bytes rose from 1.76 and 1.90 to 2.01 and 2.11 x compulsory.

## 1,000 peers on 36 machines

docs/multi-host.md at commit b9e6a2a has the tables of this run of 97c766c. It put 28 peers on most
four-core machines to cost less. A rehearsal with all 28 peers on one machine had used 30% of its CPU, but
none of its peer-to-peer traffic crossed a tunnel. That was a mistake: the real run used 66 to 75%.

| Generation | Machine with most of the 10 slowest upgrades | Their index refresh, s | p99 of the three sites, s | Fast uplinks at the plateau |
|---|---|---|---|---|
| 9 | A, 5 | 6.9 to 10.0 | 22.7, 22.8, 33.7 | 95% |
| 11 | B, 9 | 2.5 to 5.2 | 17.9, 21.2, 19.4 | 85% |
| 13 | A, 10 | 3.3 to 9.7 | 40.4, 37.8, 51.2 | 70% |

Machine A used three times the median machine's CPU at the end of the run. A machine holds 2.8% of the peers, so
one slow machine sets the p99. The simulator gives 21.5 s for generation 9, close to the two other sites.

- **Generation 11** has a bound of 5.4 s, so its limit leaves 7.7 s. The uplinks reached 90% only at second 6 or 7:
  the origin's uplink was nearly idle until second 3, while the indexes spread. Few peers lagged, so there was little
  old data to send meanwhile. This ramp is a weakness of the product, not of the machines.
- **Generation 13** lost a quarter of its fast uplinks throughout. A busy processor delays packets, and the rate
  controller takes that for a queue; it also yields faster than in the previous run. That is a guess: no control run separates
  it from an effect of the partition before it.
- **Generation 9 sent 2.17 times** its 22.5 compulsory MB: the origin 29.5, the mirrors 13.2 and the trackers 6.2 MB. The count
  runs for the whole 75 s. Two peers refreshed only after 38 s, which I did not examine; one earlier run had a peer that was still in its previous upgrade.
- No generation switch stalled on all peers, and the partition's maximum fell from 145 to 54 s. The seeds differ.

The partition began 5 s later than planned.
