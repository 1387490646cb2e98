# One copy per LAN

## Problem

30 machines behind one router should pull at most 1.2 copies over its WAN link. `pkgswarm-bench shared-router` divides every byte that the router receives, frame headers included, by the size of the files that the LAN needs and does not store.

## Measurements

Each figure is one run on a busy host. Other parts of the scheduler changed between the rows.

| Version | Peers outside the LAN | Copies, by seed |
|---|---|---|
| Rendezvous hashing assigns each piece to one downloader on the LAN | 70 | 1.35 |
| + a new download waits for the LAN's offers; a stall adds one fetcher per 2 s instead of all | 30 | 1.22 |
| + LAN members do not relay | 30 | 1.27, 1.34, 1.41 |
| + remote sources join a LAN holder that delivers under 1 MiB/s (kept) | 30 | 1.31, 1.35 |
| The same | 0 | 1.07, 1.13, 1.09 |

**The target is met when the LAN downloads from servers, and missed when it also trades with outside peers.** In those runs the LAN uploaded 44 to 77 MB against a copy of 22 to 36 MB, and the acknowledgements of that upload count as received. Each member also receives offers from its own remote neighbors, and declines most of them. The two shares were not measured separately.

The LAN's median wait was 1.3 to 2.4 s without outside peers. With them, the median of all machines was 13 to 19 s. An uploader does not know that one piece sent into the LAN serves 30 machines.

## Second attempt

Members now report the pieces that they leave to the LAN as excluded, share their source counts, and rank
higher at uploaders. Trackers give out a large site's peers less often. Seed 21 went from 1.44 to 1.34 copies
before the higher rank; seed 311, whose copy is only 15 MB, has 1.46.

| Uploads to outside peers, seed 311 | Uploaded | Copies | p99 of all peers |
|---|---|---|---|
| Unrestricted (kept) | 83 MB | 1.46 | 31 s |
| Only scarce blobs | 77 MB | 1.44 | 29 s |
| Only first copies and tiny blobs, on a saturated host | 17 MB | 1.28 | 35 s |

So about 0.2 copies are acknowledgements of uploads. Withholding the uplink still misses 1.2 and costs everybody else.

## Discovery

The tracker already introduces peers with one public address, so mDNS matters only without a tracker, or on a LAN with public addresses. It uses one-shot queries with unicast responses: multicast announcements would make every peer of a large LAN dial each new one.

hashicorp/mdns was rejected after reading it. Its server binds the wildcard address and gives the application no source address, so a public host would answer queries from the internet. `x/net/dns/dnsmessage`, already a dependency, does the parsing instead.
