# Rebuilding apt's indexes from patches

## Problem

A 2% publish changes every piece of `Packages` and of its compressed forms. At Debian's
size that is 8.8 MB for each machine and publish, often more than the packages that it upgrades.

## Options

| Option | Verdict |
|---|---|
| apt's own pdiffs | Not built. Archive tools rarely write them, and they add sequential requests. |
| zstd with the old file as dictionary | Not built. The decoder holds the whole 50 MB base in memory, against a 64 MB limit for the peer. |
| Line-based copy and insert instructions, then zstd | Chosen. Both directions stream. |

The encoder follows the base with a cursor. It jumps only on a line that is unique in
the base, such as `Package: NAME`, because a match on `Priority: optional` says nothing
about the next line. For a changed line it copies the common prefix.

## Measurements

Generated archives of 60,000 packages with 2% replaced, on a busy 32-core EPYC host.

| | Result |
|---|---|
| Patch for a 45.0 MB `Packages`, two publishes | 78,290 and 78,566 bytes, against 10.7 MB for `Packages.gz` |
| The 1,200 new MD5 and SHA-256 hashes alone, in binary (computed) | 57,600 bytes |
| Index deltas, `InRelease` and patch together, as received by a peer, six publishes | 141.5 to 142.4 kB |
| `go test -bench . ./internal/patch` (21 MB index) | encode 170 ms, apply 5.4 ms |

The patch is within 1.4 times the size of its hashes, so an instruction for hexadecimal text was not added.

## Window size

A new peer gets a compressed full copy, which is a patch from an empty base. Compressing it
delayed the publish, so the encoder uses zstd's parallel jobs. Peers also run the encoder
([generation-switch.md](generation-switch.md)), and with a 2 MiB window a peer that
regenerated one copy after each publish peaked at 126 MB resident.

Debian 12's real 50.1 MB `Packages`, two workers, the encoder alone in a process:

| Window | Size | Peak resident memory |
|---|---|---|
| 2 MiB | 10.52 MB | 36.0 MB |
| 1 MiB | 10.64 MB | 25.8 MB |
| **512 KiB** | 10.79 MB | 19.6 MB |
| 256 KiB | 10.96 MB | 17.1 MB |

The first update therefore costs 23% more than `Packages.xz`, which the first patch repays.
The output is the same for any worker count from two upward; a test compares two and eight.
