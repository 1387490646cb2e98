# Hints and the speed of a rebuild

Processor time sets the tail of a storm with deltas. The target was 2 MB of package per CPU second, and the goal 4. The held-out pairs reach 2.07 from installed files and 1.80 from a stored `.deb`.

Every time here is from a shared EPYC host with a load average of 20 to 370, where equal runs differed by up to 25%. Its memory latency was 140 to 175 ns beyond 8 MB. No run was made on an idle machine. For scale, on libperl5.36 `xz -6` ran at 0.30 MB/s there, and an earlier prototype at 1.2 MB/s with the old package's tokens. An earlier, discarded implementation reported 2.35 and 1.92 MB/s, on other pairs and under an unknown load.

## Roofline

Five tuning packages, with 5.2 uncompressed bytes and 0.82 tokens per byte of `.deb`; three runs:

| Stage | ms per MB |
|---|---|
| Range coding of given tokens | 77 to 82 |
| Patch | 58 to 66 |
| Decoding a stored `.deb` (`xz -d` took 90 on one of them) | 85 to 86 |
| Whole rebuild from installed files | 515 to 521 |

With hints at no cost, a rebuild would reach 7.1 MB/s from installed files and 4.4 from a stored `.deb`. It runs at 27% of the first figure. The rest of the time recovers the tokens: hash insertion takes 19% of a rebuild from a stored `.deb`, searching 17%, and the models of the choices most of the remainder. No function exceeds 11% by itself, and profile-guided optimization gained nothing. Reaching 4 MB/s would need hints without a match finder, which cost that prototype 10 more points even with old tokens.

## Design

- **Hints use only the new content**, so one set serves every base and every chain. They are 6.0% of the held-out bytes.
- **The nearest match of a known length is found through its rarest key.** The links of all keys within a match are in the cache, and the one that points farthest back starts the shortest chain. So a match that the shallow search misses usually costs only its length.
- **A match's end is coded after the next match.** xz often shortens a match so that the next can start earlier. The hints code both at their maximal length, and predict the boundary from LZMA's prices.
- **The model is a sum of weights** (online logistic regression), without the stretch tables and multiplications of a mixer.

## What each change gained

Six tuning packages, 15 MB. Hints are a share of the `.deb`. Times are single runs from a stored `.deb`, with the previous row's binary, run next to it, in parentheses.

| Version | Hints | ms per MB |
|---|---|---|
| Chains of 4-byte and 8-byte keys, depths 2 and 4; hashed contexts | 7.16% | 950 |
| Prefetch hash heads, and the source of each link, in assembly | 7.16% | 820 (948) |
| Dense weight arrays, cached prices, 16-bit tables of short matches | 7.41% | 710 |
| One link per key; no prices of literals | 8.09% | 692 (808) |
| Hash tables twice as large, batches of 32, a shorter dependency chain in the range coder | 7.83% | 567 |

The first profile surprised me: the arithmetic coder took 50 ns per bit. Three quarters of that were loads of hashed weights, one cache line each, which the match finder's traffic had evicted.

Variants that were rejected or removed, each against the version on which it was tried:

| Variant | Hints, in points |
|---|---|
| One chain, with keys of 5 to 8 bytes, and a table without chains for 4 bytes | +1.6 to +3.9 |
| Depths 16 and 32, for a third more time | -0.46 |
| 2^17 hash heads, to fit the cache; no faster | +1.33 |
| Nearest-match search of depth 8 instead of 64 | +1.02 |
| Static prices instead of LZMA's | +0.22 |
| Without the prices of literals, which I had expected to be the best predictor of a literal | +0.03 or less; removed |
| Without the three older repeats as contexts of a literal | +0.01; removed |

The variants were not run in a storm. I weighed them by its rates instead: at 0.5 MB/s and with two cores, one point of size takes as long as 40 ms of processor time per MB.
