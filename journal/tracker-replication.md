# How trackers share their source tables

## Problem

Independent trackers each lease a copy of every new file, and a holder at one tracker is
invisible at the others. The starting design gave each file's sources and leases to one owner
and forwarded every query to it.

## Options

| Option | Cost | Measured? |
|---|---|---|
| The owner has the sources and the lease | With three trackers, two thirds of all requests cross a link, and each answer carries a list of candidates. Every reply waits for the slowest owner. A new owner knows no holder. | No. Estimate: 44 files x 2/3 x 6 candidates x 15 bytes = 2.6 kB per upgrade between trackers. |
| Trackers replicate up to 32 members per sample; the owner decides only on grants | Every tracker stores every file's sample, and each change goes to all trackers. | Yes; chosen. |

Only the second was built, because it also removes the wait after a change of owner: the new
owner already has the holders and the lease.

## Results

`pkgswarm-bench tracker --peers 19000 --announces 19000` on three 8-core virtual machines,
before the longer batching of connect requests:

| Trackers | Bytes per upgrade | Leased / compulsory bytes |
|---|---|---|
| 1 | 1,856 to 1,970 | 1.000 |
| 3 | 2,224 to 2,441 | 1.000 |
| 3, one killed | 3,052 to 3,319 | 1.000 |
| 3, one paused | 2,600 to 2,820 | 1.000 to 1.004 |

## What went wrong

- Replicated members do not roll. In a test with 3,000 requesters on three trackers, the only
  holder was given to 250 of the first 494. Counting a remote member's referrals once per
  tracker fixed that, and drawing fewer candidates (tracker-throughput.md) brought it back.
  Now the few holders of a popular file get no preference, and pinned members do not count
  toward the candidates that a file draws.
- A reachability test ran once. While a machine was saturated by handshakes, only 6,672 of
  9,500 reachable peers passed, and the others stayed unreachable for the whole connection.
  A test that times out is now repeated.
- A peer reported "no tracker" after 2.5 s without a connection. In the worst of six runs with a
  killed tracker, the failover took up to 3.6 s and 338 peers reported it; a daemon without
  neighbors would have gone to a mirror. The timeout is now 4 s.

## Not known

Failover was measured with 6,300 peers moving. At 67,000, the handshakes will take several
times longer, so more active peers may pass that timeout. Link traffic grows with the square of
the tracker count, and was measured with at most five.
