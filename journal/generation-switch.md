# Switching generations on a peer

## Which files a switch waits for

A peer must not show an `InRelease` whose indexes it cannot serve. Fetching all of
`dists/` would cost tens of megabytes of `Contents` and compressed duplicates for each
publish. Reading apt's configuration would miss containers that share the gateway.
So the peer records the indexes that clients request, and maps by-hash paths to their ordinary names.
`InRelease` need not be parsed first, so it and the patches share one fetch round.

A switch is two rounds: deltas, then apt indexes. One round would need the head to name every
suite's `InRelease` and patches, and trackers send each byte of the head to every peer. That was not built.

With 60,000 packages, one peer, loopback and tmpfs, the time from the acknowledgement to a served
`InRelease` was 0.35, 0.36 and 0.39 s, on a host with a load average above 100. An earlier
run gave 0.27, 1.36 and 1.39 s: the origin session was closed as idle between the two rounds, and
reconnected after a 1 s backoff. It now stays open for a short idle time.

## A pushed head can lose the race with apt

`publish` may return before the tracker's push arrives, and a paused tracker looks like
an idle one. Each `InRelease` request therefore costs one round trip to the tracker.

## Nobody holds a snapshot

Peers that follow by deltas and patches never download the snapshot or the compressed
copy of `Packages`. A new peer needs exactly those, so it depended on a server for 12.3 MB.

| Option | Cost |
|---|---|
| Leave it to the servers | No join while origin and mirrors are down |
| Every peer regenerates both after each switch | About 1.7 s of CPU on every machine for each publish |
| **Announce them as held, and regenerate on the first request** | That CPU only on the peers that are asked |

A second peer then joined in 2.0 and 2.3 s with no content bytes from a server; the first took 2.9 and 3.2 s
from the origin. The result is checked against the signed hash, so a peer with another
compressor version only withdraws its offer.

## A full store could never advance

Live files are never evicted, and only the next generation retires them. A store full of
live files had no room for that generation's delta. Packages now stop at 7/8 of the limit, and indexes may use the rest.

## Protecting the generation last served

"Everything retired after that generation" is simple, but grows without bound on a
machine that prefetches and never runs `apt update`. The peer protects exactly the entries that were
live in that generation, and pruning skips them.

## Past neighbors

A restarted peer with no server asks past neighbors for the head. That test failed, and
the first guess was that the remembered contacts were wrong. They now come from sessions instead of
tracker replies, but the test failed again. The cause was timing: the query waited 1 s, and
an idle new session sends its state version after 1 s. The query now waits 2 s, or
its whole 5 s if nothing has answered.

## A stream of small files

A new replica of 60,000 small files ran at about 140 files a second on loopback. Each finished file
started another, which cost one or two announces, and a tracker reads 200 messages a second from one
peer. With announces merged beyond 50 a second, it finished in 76 s (790 files a second).

## A stalled switch

On real machines one switch took 6.5 to 10.7 s on every peer ([multi-host.md](multi-host.md)). Delay alone does not
reproduce that: with `storm --peers 100 --round-trip 40ms,150ms`, the slowest switch of eight generations took 1.8 s.

One peer got the lease of each index object, and asked a mirror first, with a timeout of 10 s. The others got
origin access only after its report of a miss, asked for a supplementary lease after 2.5 s, and used the mirrors
by themselves after 4 s. That matches the idle origin and the mirrors that became busy after 4 s. The run's logs
are gone, so a stalled lease holder is the probable cause, not a proven one.

`TestHangingMirrorDelaysNoGenerationSwitch`, with 24 peers and one mirror that never answers, two runs each:

| Version | Switch |
|---|---|
| 0cd539d | 12.5 to 22.6 s on every peer |
| Every request for an index update reports a mirror miss, so 16 peers get origin access (b6a1c87) | 12.5 s on the 2 lease holders, under 0.2 s on the others |
| Also no mirror request for an index update in its first 2 s | not over 0.3 s |

The last row was measured with a variant that recognized an update by the age of the head. With round trips of 40 to
150 ms and 60 peers, that variant lowered the median switch from 0.83 to 0.71 s (mean of eight generations, one run).
