# Which bytes a fresh install receives

`fresh-installs` receives 1.19 times the package bytes, against a limit of 1.15. A packet capture
on 6 of 60 peers (seed 21), together with the peers' counters, divides the 1.194:

| Part | Share of the package bytes |
|---|---|
| Packages, 17.3 MB per peer | 1.000 |
| Index snapshot and compressed `Packages`, which an empty peer needs | 0.055 |
| Ethernet, IP and TCP headers of data packets, TLS, piece hash lists and handshakes (the remainder) | 0.066 |
| Acknowledgements of the peer's own uploads and messages | 0.035 |
| Packets with control messages: 4,750 per peer, 138 bytes each | 0.037 |
| Duplicate pieces and retransmissions | 0.001 |

**The limit stays missed.** Without any control packet the ratio would still be about 1.15.
The criterion counts only packages as needed; with the indexes counted, the ratio would be 1.13. It was not changed.

Fewer acknowledgements were considered and not built. Linux delays them only while the receive
window shrinks, which needs a small fixed buffer and would limit a session on a long path.
