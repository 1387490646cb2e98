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

Handshakes share the queue of the announces, in which background handshakes have few positions. A strict priority would let a flood of handshakes starve the announces, or the reverse.
A slot is held from the ClientHello until the first write, so a distant or silent client holds none. The client's signature is verified outside the slot; the admitted rate bounds that work.

A wrong guess: forwarding each announce to the silent connection seemed enough to keep the tracker's view right. But the scheduler announces nothing after `OnDisconnect`, and forgets its pending holdings.
A resumption therefore compares the held keys with those at the timeout, and ends the downloads that the tracker knows. It reports the connection only after a fresh pong, because the pending input may be old.

## Measurements

Each row is **one run on a heavily loaded host** (load 170 to 430 on 32 cores), which gave the tracker between 0.4 and 0.9 of its core in its best second. Only large differences mean something.
"Old" is 13f4846b, whose tracker client is that of 0.3.0 in these respects. `pkgswarm-bench tracker --tracker-cores 1 --recorded-peers 100 --window 24s --duration 45s`:

| Flags | Peers; tracker | Awaited p50; p99, s | Unanswered | Dials per peer | Last connection after the fault, s | Best core share |
|---|---|---|---|---|---|---|
| `--peers 12000 --waiting 12000 --fault stall` | Old; old | 12.3; 42.6 | 20,928 | 2.74 | 41, to the end | 0.91 |
| | New; first version | 1.3; 9.3 | 0 | 0 | 17 | 0.68 |
| | Old; first version, twice | 17.1; 45.6 and 10.5; 42.5 | 21,619 and 13,459 | 5.27 and 4.48 | 43, to the end | 0.38 and 0.55 |
| | Old; second version | 6.9; 41.0 | 4,590 | 4.15 | 43, to the end | 0.75 |
| `--peers 6000 --waiting 6000 --fault stall` | Old; old | 0.66; 14.1 | 0 | 0.96 | 14 | 0.81 |
| | New; second version | 0.006; 8.2 | 0 | 0 | 10 | 0.64 |
| | Old; second version | 0.82; 24.3 | 0 | 2.54 | 28 | 0.61 |
| | Old; final version | 2.8; 19.7 | 0 | 1.45 | 22 | 0.63 |
| `--trackers 3 --peers 9000 --waiting 2250 --fault restart` | Old; old | 0.026; 14.6 | 0 | 3.45 | 16 | 0.69 |
| | New; second version | 0.003; 2.2 | 0 | 2.85 | 10 | 0.68 |
| | New; final version | 0.002; 2.8 | 0 | 2.90 | 10 | 0.68 |

In the restart, the trackers' CPU time per peer fell from 4.2 to 3.1 and 3.3 ms, and their bytes from 2,869 to 2,377 and 2,392.

**The gain after a pause comes from the peers.** These runs do not show that the admission alone helps peers of 0.3.0; the one comparison at 6,000 peers is worse, with a quarter less of the core. Their runs exposed two faults:

- The first version (48ae47a1) kept every socket in a small pool until its ClientHello, 156 under this host's limit of open files. After an overflow of the backlog, such sockets wait for a retransmission, and probably stalled the accept loop.
  The second (3b4ca67c) uses that pool only beyond the connection limit.
- The second gave waiting clients 16 positions in the queue for each core. With a queue of 0.2 s that admits 80 a second (computed), so most were refused and dialed again. The final version does not limit them.

The tester's script, with 8,000 peers on a quarter of a core, at a load of 30 to 600:

| | Connected after 40 s | Awaited p50 | Unanswered | Dials per peer |
|---|---|---|---|---|
| Old | 7,337 | 19.6 s | 12,713 | 2.9 |
| First version | 8,000 | 7.7 s | 6,227 | 0 |
| The same without the pause | 8,000 | 4.3 s | 3,426 | 0 |

The last row shows that this host overloaded the tracker even without the pause. No run on an idle host exists.
