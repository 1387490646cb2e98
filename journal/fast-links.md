# Hash passes on fast links

## Problem

Between two peers on an unshaped link, each byte was hashed six times, and the last two stages ran after the transfer.

| Pass | Needed because | Now |
|---|---|---|
| Uploader, after its read | P1: a piece is verified when it is read from disk | SHA-256 once while the blob is acquired, then a checksum |
| Receiver, each piece | P1: verified before it is stored or forwarded | SHA-256 |
| Receiver, whole file, after the sync | P1 and P3: the file matches its signed hash, and no writeback error was lost | SHA-256, in synced segments while the file arrives |
| Gateway, after its read | P1 | A checksum |
| apt method | It must not pass on other bytes | SHA-256 and the other hashes that apt expects, each on its own goroutine |
| apt, after the method | The method reported no hash | None |

One core (AMD EPYC) does SHA-256 at 1.75 GB/s, MD5 at 0.74, AES-GCM at 4.4, GMAC at 4.9, `maphash` at 12 and CRC-32C at 22.

## Decisions

- **The whole-file hash stays.** The signed piece root already fixes every byte, so dropping it would leave one pass at the receiver. But the store, the export and
  apt's lists name a file by its SHA-256. An index with a true SHA-256 and a false piece root would store other bytes under that name, beyond the rotation of a stolen key.
- **Segments are synced and then hashed,** as the whole file was. Hashing pieces from memory would miss a lost writeback error, and need a second read after the sync.
  A segment's error is kept for the commit, because the kernel reports it once.
  The commit [reads the segments again](bugs/corrupt-prefix-is-committed.md), which the results below do not include.
- **The checksum is `maphash`,** with a seed that stays in the process. GMAC would save only two thirds of the hash, and is slow without AES instructions. CRC-32C has too few bits.
  It replaces SHA-256 only for bytes that come from the peer's own disk.
- **The method computes every hash that apt expects.** Reporting only SHA-256 would accept an index with a wrong MD5, which stock apt refuses (P6).

## Results

Idle host, seed 21, two cores for each peer, three alternating runs. The changes were measured together. `fast-link` does not use the method, so
its gain is the store's. Of the 5.4 s that `large-file` gained, apt's own hashing had been 4.6 s in an earlier profile.

| Seconds | Before | After | nginx | Limit |
|---|---|---|---|---|
| `large-file` | 15.7, 11.0, 10.9 | 5.6, 5.7, 5.5 | 9.0 to 9.5 | 1.25 x nginx: met |
| `small-files` | 5.2, 3.8, 7.4 | 3.1, 3.7, 4.5 | 2.6 to 2.7 | 1.25 x nginx: **met in one run** |
| `fast-link` | 6.1, 3.4, 3.4 | 2.8, 3.1, 2.5 | 0.9 to 1.0 | 1.25 x roofline, 1.8 s: **missed** |

The peers' CPU time did not fall: 6.2 to 6.3 s before (12.3 in the first run) and 5.9 to 6.9 s after. The gain is overlap. The checksum saves
0.5 s for each GB in the gateway, but costs 0.08 s at three points, and the hash of a segment competes with the transfer for the caches.

## Roofline of `fast-link`

The receiver's two cores are the limit. For 1 GB it needs two SHA-256 passes (1.14 s), decryption (0.23), two checksums (0.17), two sockets (0.27),
a write to fresh pages (0.8, from the profile) and two reads (0.25): 2.9 CPU seconds, or **1.45 s**. It uses about 4.3, and the pacer needs 0.5 s to reach the rate.
The excess is spread over thread wake-ups, the copy into the write buffer, and copies that miss the cache.

| Further attempt, on a busy host | Seconds |
|---|---|
| Unchanged | 2.9, 3.5, 2.8 |
| The uploader reads and hashes in parallel with sending, also on two cores | 3.0, 2.7, 3.2 |
| Also the receiver verifies on workers, and writes large pieces without the buffer | 3.7, 2.8, 2.7 |

Neither was kept. Without the whole-file hash the roofline would be 1.1 s.

## `small-files`

Hashing is 2% of it. apt alone takes about 1.2 s for 2,000 requests, and the peer 2.8 CPU seconds on two cores, so the roofline is about 2 s when the
two overlap partly. They overlap badly: apt reads in order, and the first files are requested from the scenario's 10 Mbit/s mirror for the speed floor.

| Attempt, on a busy host | Seconds |
|---|---|
| Unchanged | 4.3, 4.9, 9.3 |
| No spare requests to the mirror (a diagnosis, which breaks P7) | 3.1, 2.3, 2.2 |
| Commit groups of at most 128 files | 3.3, 3.2, 3.0 |
| Both | 2.5, 3.5, 4.2 |
| Later code, unchanged; with groups of at most 128 calls | 3.9, 6.8, 5.2, 4.1; 6.3, 3.2, 11.9, 3.4 |

The smaller groups were not kept. In one run of 8.9 s, the mirror's link was busy almost throughout and sent 6.3 MB, and the holder delivered
in bursts. Whether the pacer took the host's load for a queue was not determined.

## Idle peers and `Packages`

A peer rebuilds `Packages` for each generation: 57 MB and 0.6 CPU seconds for 60,000 packages. Storing only the patches until apt asks was not built.
With prefetch, which is the default, apt must read the new file after each publish anyway. Without prefetch, the rebuild would move into the wait of `apt update`.
