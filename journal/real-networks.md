# Real networks: names, addresses, rejecting routers and port mapping

## Problem

Eight scenarios in `e2e/scenarios/network` failed on networks where stock apt works. Each failure cost an uplink or moved load to the origin.
They follow from three assumptions: that a name resolves quickly to a working address, that a router only drops and never forgets, and that a host has one address.

## Names and addresses

The tracker client allowed a look-up 5 s, which is what the resolver spends on one silent server. The mirror pool dialed one family's addresses in series.

| Option | Result |
|---|---|
| A longer timeout | Not built. It fixes the tracker, but each new mirror connection still spends its stall timeout on the look-up. |
| A cache with a lifetime | Not built. Go's resolver hides the record's lifetime, and a moved server would stay unreachable for the guessed one. |
| **Always look up, detached from the caller; after 250 ms use the previous answer** | A fast resolver behaves as before. A slow one delays only the first connection. |

Addresses are dialed 250 ms apart, as apt does, and the last one that worked goes first. With a dead first address, the mirror sent 0 of 15 MB before and all of it now, in stock apt's 0.3 s.
The tracker's families stay in series: one lost IPv4 SYN would otherwise leave the peer on IPv6, and no tracker would learn its public IPv4 address.

## Hole punching between routers that reject

A reset ends the sender's socket and deletes its NAT entry. The old five dials were 100 to 800 ms apart, so each NAT was open for one round trip in each pause.

| Option | Result |
|---|---|
| A first SYN with a small TTL, which opens the local NAT only | Not built. The hop count to the outermost NAT is unknown, and the TTL must be restored before the other SYN arrives. |
| A dial time agreed through the tracker | Not built. It needs a protocol change and the one-way delays. |
| **Redial after each rejection, for 4 s** | One SYN is nearly always in flight, so the other end's first SYN usually crosses it. It needs no protocol change. |

The first version paused after each rejection for a random part of the round trip, so that the two ends could not stay in step. A repeated test then failed once in 450 cases, between routers that send ICMP errors.
Such an error ends the socket but leaves the NAT entry. A SYN that arrives during the pause reaches the listener. Its answer never arrives, apparently because its sequence number is outside the entry's window,
and its half-open connection makes the next dial fail with `EADDRNOTAVAIL`.

| Variant, with a random relay delay and a round trip of 40 ms | Failures with resets | With ICMP errors |
|---|---|---|
| A pause after each rejection | 0 of 120 | 31 of 240 |
| A socket filter that hides those SYNs from the listener | Not built: the kernel refuses it without privileges | |
| **No pause for the first 100 dials** | 0 of 160 | 5 of 320 |

The remaining failures fall into the time that a redial takes on a loaded host. The fear of staying in step was wrong, or the host's own jitter ends it.
Later dials pause for 20 ms on average, which bounds a hopeless attempt at about 300 SYNs. A router that drops causes no redial.

Requesters that reached a holder, both behind routers that reset:

| Round trip | 1 ms | 5 ms | 20 ms | 100 ms |
|---|---|---|---|---|
| 0.2.1 | 0 of 4 | | 0 of 4 | 1 of 4 |
| Now | 8 of 8 | 8 of 8 | 8 of 8 | 8 of 8 |

At a round trip of 40 ms, 54 punches took 89 to 141 ms from the second dial to the session. The routers dropped, reset, or sent either of two ICMP errors. The roofline is 2.5 round trips, with TLS.

## Port mapping

- **PCP** opens IPv6 firewalls; UPnP's service for that is not implemented. Two small Go libraries and one fork of go-nat were not available from the module proxy, so none was evaluated.
  A MAP request is one 60-byte structure, which `encoding/binary` handles. It is tested against miniupnpd 2.3.1, in both families.
- A random nonce for each mapping was the first version. miniupnpd's source refuses another nonce until the mapping expires, so a crash or a lost removal would have cost 20 minutes. The nonce is now a hash of the boot ID and the addresses.
- NAT-PMP goes first, against the advice of RFC 6887: a server that has both gives the same mapping, and released peers use it. A renewal uses only the protocol that granted the mapping, because another would add a second one.
- **After a router's restart** the peer renews at its announcement. UPnP has none, so it also renews if it is still unreachable 4 s after a connection that follows an outage or a reachable one.
  A tracker tests each connection only once, so the peer then reconnects. That connection triggers no renewal; behind a second NAT it would loop.
- The epoch in responses is not compared. A renewal is idempotent, and an announcement is rare.
- UPnP bodies are converted to valid UTF-8 in the HTTP transport, which also covers goupnp's SOAP decoder. No character set table is needed, because every value in use is ASCII.

## The host's addresses

The announced IPv6 address is the one that the kernel selects with `IPV6_PREFER_SRC_PUBLIC`, instead of a ranking by address flags. That covers temporary, deprecated and disconnected addresses.
The tracker connection and hole punches use the same preference, so the observed address is the one for which PCP opens the firewall. The cost is privacy: peers see the stable address.

Behind NAT64 the tracker sees an IPv4 address and gives IPv4 contacts. Instead of withholding them, the peer dials them through `64:ff9b::/96` if it reached the tracker that way.
The test has addresses in that prefix, but no translator.

A network change closes a connection only if its local address is gone, or its family's next hop has changed and the remote end is not in the same subnet.
The tracker connection is still replaced, because its profile has the host's addresses. With an IPv6 source that changes every 5 s, a mirror without `Range` now sends 1.0 copies.
