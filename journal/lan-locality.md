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

## Third attempt: one fetcher for each blob, and sites

A capture on the router's WAN interface was joined with a trace of the members' messages and pieces.
The figures are copies received on seed 311, whose copy has 15.3 MB. Each column is one run on a shared host.

| Received | Before | One fetcher | Final |
|---|---|---|---|
| Pieces with their headers, of which duplicates | 1.089, 0.030 | 1.061, 0.003 | 1.072, 0.014 |
| Pure acknowledgements, nearly all for uploads | 0.160 | 0.106 | 0.040 |
| Answers and receipts, for uploads | 0.092 | 0.086 | 0.027 |
| Offers and probes | 0.047 | 0.008 | 0.007 |
| Subscriptions and their ends | 0.047 | 0.042 | 0.013 |
| Handshakes, SYN and FIN | 0.014 | 0.014 | 0.018 |
| Small packets from servers | 0.010 | 0.008 | 0.008 |
| **Total** (the message rows are estimates and overlap) | **1.45** | **1.32** | **1.18** |
| Copies uploaded | 5.2 | 4.9 | 2.6 |

Index objects were 0.003. Headers alone make 1.046, and each uploaded copy costs 0.03 to 0.05. The earlier guess that
handshakes matter was wrong. Nine of ten offers were declined, because each piece was assigned to one of 30 members.

| Step | Seed 311 | Other seeds |
|---|---|---|
| Before | 1.45 | 21: 1.32 |
| One member fetches the whole blob; outside peers subscribe at a site only for rare blobs or after a 1.5 s stall | 1.32, 1.33 | 21: 1.29 |
| + the subscription for a rare blob ends when others download it; stalls count after 3.5 s | 1.27 | 21: 1.15 |
| + a stall does not count for a blob that other neighbors download | 1.18, 1.18 | 21: 1.15; 22: 1.10; 23: 1.09 |
| The same after the change that serves short upgrades first, which stalls long ones more often | 1.21, 1.21 | 22: 1.12; 23: 1.09 |
| + nor for one with over 8 holders; idle members close all but 4 remote sessions after 2 s | 1.18, 1.17 | 603: **1.23**, 1.18; 22: 1.17 |
| + outside peers dial no further members unless a download uses sites (kept) | 1.18 | 603: 1.11 |
| The same, but sessions close after 20 s (rejected) | 1.21 | 603: 1.13 |

The first site rule gained almost nothing: in a storm a peer often receives nothing for 1.5 s because it is not its turn,
and that opened all of its downloads to the site. On seed 603, slow downloads kept asking the tracker for more
sources, which gave members whose sessions had just been closed: 1,889 handshakes.

Two designs were rejected on paper. A budget of uploads in proportion to downloads cannot tell which uploads only the site
can make, so it would send those requests to servers. A site-aware source count at the tracker fails with
several trackers, of which only one knows a site's size.

Commit 7dc1552 against the final code, one run each on a host at 60 to 100% CPU. Seeds 601 to 605 were new, but 603 showed the last defect.

| Seed | Copies | p99 of all, s | p50 of the LAN, s | p50 of 2 Mbit/s peers, s | Server MB |
|---|---|---|---|---|---|
| 311 | 1.42 to 1.16 | 27.4 to 27.0 | 17.8 to 12.8 | 16.7 to 19.7 | 73 to 70 |
| 21 | 1.36 to 1.13 | 39.8 to 40.0 | 22.7 to 14.8 | 30.9 to 33.1 | 67 to 67 |
| 22 | 1.35 to 1.10 | 47.0 to 48.6 | 32.6 to 14.1 | 35.3 to 36.1 | 78 to 99 |
| 601 | 1.41 to 1.15 | 26.1 to 25.9 | 13.7 to 10.5 | 17.2 to 22.8 | 56 to 48 |
| 602 | 1.21 to 1.09 | 22.3 to 23.6 | 15.5 to 7.9 | 13.7 to 17.7 | 54 to 56 |
| 603 | 1.37 to 1.11 | 41.7 to 43.8 | 33.0 to 13.2 | 28.4 to 26.0 | 143 to 149 |
| 604 | 1.09 | 26.6 | 8.7 | 20.0 | 77 |
| 605 | 1.17 | 24.2 | 4.6 | 19.9 | 57 |

### Weaknesses

- A site may upload less than it takes (0.2 to 0.5 copies on seeds 22, 23 and 603). Outside peers lose its uplink, 6% of the swarm's here.
  Sites trade freely with each other, and so does a peer of which two thirds of the neighbors are at sites. The benchmark has neither case.
- The target fails if the site is the only source of about three times what it pulls.
- A file with more than three holders, all at sites, waits 3.5 s, or 7 s with more than eight. Meanwhile servers may supply it.
- Released peers ignore both new fields. On a LAN, each that outranks the next fetcher can cost a 2 s stall.
