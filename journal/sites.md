# Sites across subnets

## Problem

An office with three subnets behind one NAT downloaded 3.1 copies of a quiet upgrade, and 6.2 in a storm. The tracker already
introduced the machines, but a peer dials a private address only in its own subnets, so that no message can make it scan a network.

## Membership

| Option | Result |
|---|---|
| The tracker compares names, and marks a contact as a member | Rejected: a tracker alone could then make a peer dial any private address. |
| Both ends state their name and public address in the session | Rejected: the dial precedes the check, and the public address is only a claim. |
| The tracker passes on an HMAC of the peer's ID and LAN address, keyed with the name (kept) | The tracker vouches for the public address and the HMAC for the name. Neither suffices. |

The accepting end needs the same evidence. The dialer therefore sends a connect request at once, and the accepted session waits for it.
Letting only the target dial back would be simpler, but fails where a firewall permits one direction, as from desktops to a server subnet.

A tracker groups peers by `site-network` only if the address that it observes is in those networks. Grouping by the list alone would
join every office that uses `10.0.0.0/8`, and give their private addresses to anybody.

## Measurements

`shared-router` with 60 machines, seed 21: 30 of them in three subnets without mDNS. One run each, on a shared host; the first three ran at the same time.

| Version | Copies | With `sharing = "lan"` | The site's median wait, s |
|---|---|---|---|
| No site | 6.21 | | 14.8 |
| Members count as LAN neighbors | 1.10 | 1.49 | 7.2; 9.1 with `lan` |
| + the scheduler's rules below | 1.09 | 1.06 | 2.8; 5.7 with `lan` |

The `site` run of the last row began with an earlier build of those rules. The guide has new seeds.

The rules were added together, so the storm shows only their sum. Each was found by a smaller case:

| Observation | Cause | Rule |
|---|---|---|
| 1.49 copies with `lan` | Such peers are all passive, so each elected itself as the fetcher and used spare mirror capacity. | They follow the one that got the lease, until a stall. |
| Six `lan` peers needed 5.4 s for 16 MB over an unlimited link | The lease holder fetched only as fast as an unmeasured LAN pacer promised to forward. | No forwarding limit without a wide-area subscriber and a rate limit. |
| 1.8 of 2 MB came from the origin beside a cache | The tracker does not count a `lan` holder and gave a lease, which was used before the cache's session opened. | With a site, servers wait while a LAN holder is expected. |
| The same, after that rule | It excluded downloads at the supplement level, which a file without known sources reaches at once. | Only the fallback level is exempt. |
| 5 to 8 of 80 MB came from a mirror while a cache delivered for 7 s | A file without a counted holder or an origin session did not wait for its turn behind others. | It does while the LAN probably has it. |
| A `lan` peer without a site waited 12 s for 2 MB | The tracker counted on a holder behind the same router, in another subnet. | Without any neighbor, it falls back within 1 s. |

A first guess for the cache's failure was its redial interval of 1 s. That was a defect too, but not the cause.

## Second leases behind a saturated origin

Seed 9403 with `lan` gave **1.94 copies**, with the host's CPU at 92% and the origin's link full. Peers reported 36 MB of first copies for 13.5 MB of new files.
The tracker answers a stalled `lan` peer with a whole lease, which fetches the same pieces again. Such a follower also counted as the
only downloader on its LAN, because the others are passive, and so used spare mirror capacity.

It now takes that answer as a supplement of an eighth of the file, and counts passive downloaders.

| Seed | Before | After |
|---|---|---|
| 9403 | 1.94 at 92% CPU; 36 MB of first copies in the whole swarm | 1.07 at 66% CPU; 27 MB |
| 22 | 1.06 | 1.06 |
| 23 | not run | 1.07 |

Both causes come from reading the code. The host's load differed between the two runs of 9403, so they do not prove how much the change gains,
and that seed is no longer independent of the code. The guide's `lan` figures for 9401 and 9402 precede the change.

## Not built

A cache that fetches on request would make it a single path for the site's misses. It would save no WAN bytes, because one member fetches each file anyway.
A permanent session with the cache would limit a site to 160 machines, so it is dialed on demand.
