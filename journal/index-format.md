# Index format

Targets: at most 6 MB for 60,000 packages, one fetch round for a peer that is one generation behind, and no cost that grows with age. Figures use Debian 12's paths with synthetic sizes and hashes.

## Snapshot encoding

| Encoding of 60,000 entries | Bytes |
|---|---|
| One record per entry, uncompressed | 8.27 MB |
| The same in one zstd stream | 4.87 MB |
| **Blocks of three columns, prefix-coded paths, hashes uncompressed** | **4.48 MB** |

Columns gain 8%, and a reader needs only one block of at most 256 KiB. Most of the rest is hashes, which do not compress.

## Reaching older deltas

These options were compared by reasoning, not built.

- Each delta names its predecessor: a peer 7 generations behind needs 7 sequential rounds.
- The head lists recent deltas: every peer receives up to 64 descriptions per section from its tracker for each publish.
- **A history object:** only lagging peers fetch it, in one extra round. The head states how far back it reaches, so a peer beyond it fetches only the snapshot.

With two sections and three trackers, a complete state has 815 bytes and a head update 485. Sections are listed in the head, with no manifest object, because a manifest would add a round for every peer. The cost is up to about 220 bytes per architecture.

A snapshot is written for every publish (0.44 s in all for 60,000 files). Periodic snapshots would be cheaper for the origin, but the cost of joining would vary with the distance from the last one.

## Key rotation

Merging each part by its own counter would let a stolen key block its successor with generation 2^63 - 1. The certificate serial is therefore compared first and wins as a whole. The head's hash excludes the signature, so the new key signs the existing head again and no catalog has to change.
