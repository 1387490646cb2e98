# A peer harmed others, or reported false figures

**Rule:** a peer takes nothing that apt or another machine needs, trusts an address only as far as it is proved, and counts every byte that a server sends.
The scripts are in `e2e/scenarios`.

| Cause | Test |
|---|---|
| An [early request](../early-mirror-requests.md) left a 404 in a cache. | `transfer/early-request-does-not-poison-cdn` |
| The peer took all of a mirror's [connections](../mirror-connections.md). | `transfer/peer-leaves-mirror-connections-to-apt` |
| An address without a scope ranked lowest, so a mirror there could redirect to loopback. That held for NAT64, 6to4 and reserved addresses. | `network/nat64-redirect-never-reaches-loopback`, `network/nat64-redirect-is-followed` |
| A TCP connect to a private address widened the dial policy before the tracker had proved its key. | `TestPeerOnTheInternetDoesNotDialLoopback` |
| An exporting mirror's uploads counted as saved. | `transfer/mirror-uploads-count-as-server-bytes` |
| Relayed and duplicate pieces from the origin's session counted as no server bytes. Spare mirror bytes included pieces that neighbors had stored first. | `TestEveryPieceFromAServerCountsButOnlyNeededPiecesFromPeers`, for the first |
| A kernel that refused Reno stopped the peer. | `network/peer-starts-when-congestion-control-is-refused` |

Two leads were read and are no bugs. A tracker names the holders of a retired package, which downloads from old lists need. An https source's indexes can
travel in clear text, while its packages and deltas cannot. The security reference states both.
