# Connection setup: small TLS handshakes and TCP simultaneous open

## Problem

In a publish storm a peer opens about 50 sessions, possibly on a 2 Mbit/s uplink, and half of all peers drop inbound connections.

## Key exchange

`BenchmarkHandshake`, three runs, both ends on one core, the same minimal Ed25519 certificates:

| Key exchange | Client bytes | Server bytes | CPU |
|---|---|---|---|
| Go's default (X25519 with ML-KEM-768) | 1,839 | 1,714 | 0.94 to 1.00 ms |
| X25519 only | 607 | 626 | 0.64 to 0.65 ms |

X25519 was chosen. By calculation, 50 handshakes then occupy a 2 Mbit/s uplink for 0.12 s instead of 0.37 s. The cost is that a future quantum computer could learn from a recording which public packages were traded. Integrity depends on the signed index, not on TLS.

## Hole punching

The initiator dials at once and leaves its socket waiting; the target dials when the connect request arrives. No clock synchronization and no second tracker message is needed, because the first SYN only has to create state in the initiator's own firewall.

With a 40 ms round trip between namespaces, all 18 punches succeeded: stateful firewalls and masquerading routers, with the second dial 0, 40 or 1,200 ms after the first. Both ends had the session 107 to 232 ms after the second dial (median 128 ms, busy host). Routers that answer an early SYN with a reset were not measured. QUIC and libp2p were not compared here.

Two simpler designs were rejected by reasoning, and each has a test:

- **TLS role by peer ID alone.** A punch can reach the other peer's listener, for example on a LAN. The listener does not know the dialer's ID, so both ends would wait as servers for half of all pairs. One marker byte from the higher ID resolves it.
- **SO_REUSEPORT before bind.** A second daemon would then share the port silently. Setting the option after `listen` lets outbound sockets bind the port, while a second listener still gets "address already in use".
