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
