# Admission of handshakes, and resumption of silent connections

## Problem

A tracker at 70% load did not recover from a pause of 8 s ([bug](bugs/limits-paused-tracker-collapses.md)). The pause leaves 5.6 s of requests, which the spare 30% would clear in 19 s.
But every peer that sent a request or a ping meanwhile, about a third of all, also reconnected. At about 1 ms each, that doubled the backlog, and the delay made more peers time out.

## Options

| Option | Result |
|---|---|
| A longer response timeout | Not built. It delays every failover from a dead tracker, and a longer pause has the same effect. |
| TLS session resumption | Not built. TLS 1.3 in Go still computes the key exchange, and a ticket with the client's certificate adds bytes to every handshake. It saves neither the reachability test nor the announce of the held keys. |
| A signed proof of reachability, which saves the second handshake | Not built. It changes what a tracker vouches for, and a busy tracker already defers those tests. |
| A lower limit of concurrent handshakes | Not built. The kernel's backlog is one FIFO, so the origin and waiting clients would queue behind sockets whose clients have left. |
| **Keep the silent connection during the failover** | Chosen. A pause then causes no handshake at all. The timeouts that decide on the failover and on the fallback to servers are unchanged. |
| **Admit a connection after its ClientHello** | Chosen, for peers of 0.3.0, long pauses and restarts. The ALPN list gives the class before any cryptography, and a tracker of 0.3.0 ignores a further entry. |

Handshakes share the slots of the announces, with a limited number of positions in that queue for each class. A strict priority would let a flood of handshakes starve the announces, or the reverse.
A slot is held from the ClientHello until the first write, so a distant or silent client holds none. The client's signature is verified outside the slot; the admitted rate bounds that work.

A wrong guess: forwarding each announce to the silent connection seemed enough to keep the tracker's view right. But the scheduler announces nothing after `OnDisconnect`, and forgets its pending holdings.
A resumption therefore compares the held keys with those at the timeout, and ends the downloads that the tracker knows. It reports the connection only after a fresh pong, because the pending input may be old.
