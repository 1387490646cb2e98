# Where a rebuild's time goes

A kernel took a minute to rebuild and set the storm's p99, and the plain form missed its speed. The codec also had assembly that repeated a Go
function, although each piece of logic is to be written once, in Go. Times are CPU ms per MB of the new `.deb`.

## Results

Held-out pairs on an idle 32-core EPYC (Zen 3), 40cdcce4 against 62c65723, alternating. Every output matched its SHA-256 hash. The plain form ran
on 4 cores at once, the published form on 16 and the generator on 20, which slows each of them.

| | Before | After | Target |
|---|---|---|---|
| Plain form: size | 20.67% | 20.77% | 23% |
| Plain form: MB per CPU second, three runs | 18.7; 18.5; 17.2 | **19.6; 18.6; 18.1** | 25 |
| Published form: size | 26.51% | 26.63% | 27% |
| Published form: MB per CPU second, one run | 2.19 | 2.52 | No slower |
| Generator: MB per CPU second, one run | 1.12 | **1.20** | 1.32 |
| Linux 6.12: size | 22.4% | 21.4% | |
| Linux 6.12: CPU s for the plain form; published form; generator | 51; 62; 121 | 28; 36; 88 | |
| Peak RSS of a small test program, MB: Linux 6.12 plain; Firefox published | 142; 151 | **176**; 143 | 300 for two and the peer |

## The table

`perf record` of one run each on the same machine. *Typical* is the 326 held-out packages below 1 MB, in one process, as in a worker. The slowest 1% are
major updates and the kernel. Starting a worker takes another 15 ms, once for all packages. A stored `.deb` as the base adds about 70.

| | Typical, plain | Typical, published | Firefox 140 to 153, plain | The same, published | Linux 6.12 before, plain | Linux 6.12, plain |
|---|---|---|---|---|---|---|
| System calls: reading the base, writing | 17 | 27 | 3 | 3 | 9 | 8 |
| Page faults and zeroing | 5 | 12 | 1 | 3 | | 3 |
| SHA-256 and CRC | 3 | | 3 | | | 3 |
| Decoding the old modules | | | | | 71 | 77 |
| Entropy decoding of the patch | 17 | 16 | 69 | 61 | 19 | 23 |
| Its contexts, edits and copies; gzip | 14 | 16 | 27 | 22 | 19 | 18 |
| Match finder | | 128 | | 115 | 137 | 8 |
| Hints and LZMA's prices | | 112 | | 61 | 142 | 64 |
| LZMA's range coder | | 47 | | 48 | 71 | 46 |
| Go's runtime, and the rest | 11 | 30 | | 7 | 4 | 7 |
| **Total** | **67** | **388** | **103** | **320** | **472** | **257** |
| Roofline | 13 | 100 | 33 | 120 | 70 | 70 |

The roofline is computed for 3.2 GHz. It has 8 for I/O and hashing; 2.7 symbols for each byte of the patch, at 15 ns for a chain of dependent decisions; 25 for
encoding and 30 for decoding LZMA's 13 decisions per byte; and 60 for the finder's two cache misses per uncompressed byte, with 24 of them in flight.

**Plain against the best exact rebuild, on the same deltas:** the plain form is 7.4 times as fast over all pairs, 5.8 times for a typical package,
3.1 times for a major update and 1.3 times for the kernel. It needs 20.8% instead of 26.6% of the bytes. [plain-packages](plain-packages.md) compares them in a storm.

## What each change gained

These figures are from tuning pairs on a shared host, where equal runs differed by 20%. Small differences come from two programs that shared one core.

| Change | Gain by itself |
|---|---|
| Hints of modules from the old module's tokens | Cloud kernel: 360 to 210. Hints: 7.0% to 5.7% of the modules. |
| `arena.Allocate` declared a variable to get its size, which put 4 MB on the heap for every patch | Small packages, plain: 66 to 41 |
| One loop for the finder's insertions, with a prefetch every 4 positions instead of 96 at once | Published form: 13% less. Every 1, 2 or 8 positions: 10, 12 and 11%. |
| LZMA's encoder without its queue, with a branch to normalize | 91 to 66 for that stage |
| A finder of 1 MiB for a block of compressed files | Cloud kernel, published: 120 to about 100 MB of RSS, for 0.03 points |
| Aligning the rows, of which half spanned two cache lines | Nothing measurable |
| Symbols in Go instead of AVX2 | **Costs** about 10% on a major update, and 0.1 points |

### Kernel modules

xz repeats 90% of its tokens in a module's next version. A flag for each token says whether it does. The earlier study coded the others explicitly, and lost 1.5 points.
Here they come from the recent distances, the old module's next match, or a search in one hash table that only 2% of the tokens need.

- **A chain now compresses the modules of each intermediate version**, because the next step needs their tokens. By the table, two steps cost about what they did, and three or more cost more.
  A chain of format 1 pays the old time for each step. Storing the tokens instead would need 2.5 times the scratch space.
- The old tokens take 8 bytes each, so the largest module (30 MB) raises the peak. Packing them would save about 15 MB, and is not built.
- The first version left the hashes of a block's padding in the table, and could panic on a short block after it. A review found that, and no real pair had.

### Symbols without assembly

The portable form of the 16-way softmax took 106 ns. A symbol is now four binary decisions, which earlier took 55 ns. What made them fast is that a context's 15
weights share four machine words, so three sums and three updates serve all four. A literal's token needs one decision.

| Decoding the patches of three samples | Time | Bytes |
|---|---|---|
| AVX2 softmax | 1 | 1 |
| A loop over 16-bit weights | 1.13 to 1.27 | 1.004 to 1.012 |
| Weights in shared words; the literal's shortcut | 1.08 to 1.09 | 0.997 to 1.012 |
| Half the resolution, because logits wrapped around at a higher learning rate; a dither. **Kept.** | 1.0 to 1.14 | 0.997 to 1.007 |
| A shortcut for the likely kind of edit too | 3% less | 0.3 to 2.4% more |

### Assembly, not kept

| Commit | Routine | With assembly | Go, then | Go, now |
|---|---|---|---|---|
| 102fc1ed | The finder's insertions: whole published rebuild | 0.79 | 1 | 0.87 |
| 4c7dfd06 | LZMA's encoder | 53 | 91 | 66 |
| 4c7dfd06 | LZMA's decoder | 53 | 78 | 78 |
| 40cdcce4 | Symbols with AVX2 and NEON | 27 ns | 106 ns | See above |

All of it together took the cloud kernel to about 175 instead of 205. The only assembly left is the prefetch instruction.

## What stands in the way

**The plain form's 25 MB/s.** The roofline of all pairs is 16 ms per MB, the target 40, and the result 54. A symbol takes 40 ns where its chain needs 15, and the size that
could be traded is the published form's 0.4 points, because both forms share the patch.

| Attempt | Result |
|---|---|
| Averaged adaptive tables of cumulative frequencies, with one untuned rate | 6 to 12% more bytes: the published form would need 28 to 29%. Not timed. |
| Static tables ([earlier](delta-format-2.md#choosing-the-coder)) | Fast enough, and 31% more bytes |
| No context from the bytes of a distant match, or loading them early | No faster. I had taken those cache misses for the stalls. |
| AVX2 with an early estimate of the symbol, verified by a branch | 5% faster |

**The published form**, and with it **the generator**, which spends half of its time on the same hints. No function but the insertions has more than 10%.

| Attempt | Result |
|---|---|
| Prefetching the heads 64 or 128 positions ahead; other cache levels | No faster |
| No prefetch of the sources | 5% slower |
| LZMA's decoder with conditional moves, or with both children loaded early | 15 to 20% slower in Go |
| A smaller window for every block with few distant matches | 0.07 points more on small packages |

**Memory.** Two workers that compress full blocks still have 140 to 160 MB each, so the machine exceeds 300 MB by most of its peer. The links of an 8 MiB window, the heads and the
block alone are 96 MB. [The earlier attempts](delta-format-2.md#workers-and-memory) cost more bytes than the 27% allow. Patching while compressing would save about 14 MB, and is not built.

## Fuzzing

After the last change, `go test -fuzz` found nothing in 169,000 inputs for the sections of both formats, 184,000 hints of modules, 738,000 xz streams,
300,000 headers and 25,000 pairs of packages.
