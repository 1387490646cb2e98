# Delta format 2

A plain package needs no recompression, so the patch sets its time. Format 1 decoded one bit at a time from six hashed weights.
The targets, on held-out pairs without the kernel, were 23% at 25 MB per CPU second for the plain form, 27% and no slower for the
published form, twice the generator's speed, and 300 MB for a machine's rebuilds on two cores.

Sizes are shares of the new `.deb`. Unless a table says otherwise, times are single runs on a shared EPYC host with a load average of
20 to 110, where equal runs differed by up to 40%. Tuning used three samples of the tuning set: *small* (53 packages, 39 MB), one block
of the 6.1 cloud *kernel*, and four blocks of a *major* Thunderbird update.

## Results

The 435 held-out pairs have 1,094 MB. I measured their sizes once, and changed no parameter afterward. For the speeds, the two formats took turns
on each pair, at a load average of 20 to 114. Starts of processes are subtracted from both; with them the plain form has 8.7 and 13.7.

| | Format 1 | Format 2 | Target |
|---|---|---|---|
| Plain form: size | 23.4% | 20.7% | 23% |
| Plain form: MB per CPU second, three runs | 9.1 to 9.3 | **15.5 to 15.8** | 25 |
| Published form: size | 29.4% | 26.5% | 27% |
| Published form: MB per CPU second, one run | 1.99 | 2.03 | No slower |
| Generator: MB per CPU second, one run | 0.66 | **1.22** | 1.32 |

**The plain form misses its speed.** The tuning samples promised 2.5 times format 1, but their last row ran on a quieter host than their first, and omits
the output. The gain is 1.7 times. No run was made on an idle machine.

| Roofline of the plain form | ms per MB | MB per CPU second |
|---|---|---|
| Reading, writing and hashing 4 bytes for each of the package, at a measured 1.9 ns each | 7.6 | 130 |
| Plus about 580 symbols per kB (scaled from the major update), at 27 ns each | 23 | 43 |
| Measured | 64 | 15.7 |

The rest is cache misses and the Go code that computes contexts. On Thunderbird, symbols take 42% of the time, a third of that in loading rows, and no other function
exceeds 6%. The two other attempts are below: static tables reach the speed and miss both sizes, and hashed rows are slower and larger. The published
form has half a point to spare, so I kept the bytes.

**The generator misses by 8%.** Decoding both packages and coding the hints take about 0.57 s per MB, a limit of 1.75 MB per CPU second. One anchor in 4
positions is about 3% faster and costs 0.1 to 0.4 points; one in 6 is about 7% faster and costs 0.1 to 0.9. Deltas are normally built before their publish, so I kept the bytes here too.

## Where format 1 spent its time

I expected the gaps to dominate. Edits took half of the time: each candidate position read three entries of a 4 MB hash table, and
every copied byte was hashed, even in unchanged files.

| For each kB of package | Small | Kernel | Major |
|---|---|---|---|
| Binary decisions | 550 | 2,200 | 4,300 |
| Tokens in gaps | 24 | 88 | 320 |
| Candidates for an edit; edits | 84; 38 | 400; 110 | 169; 51 |

## Choosing the coder

| Option | Result |
|---|---|
| Static tables: the same copies and tokens in zstd streams (an earlier prototype) | 4 times as fast, and 31% larger. The published form would need about 33%. |
| Averaged adaptive tables of cumulative frequencies | Not built. I guessed half the time of the next row for each symbol, and 5% more bytes. |
| **Symbols of four bits, with format 1's model: a sum of learned logits** | Chosen. The published form had no bytes to spare, and in a storm one point of size costs as much as 40 ms per MB. |

AVX2 computes the 16 frequencies and updates four rows in 27 ns, where four binary decisions took about 55. The portable code needs 106 ns,
so a processor without AVX2 or NEON gains nothing in gaps. The NEON code is tested in an emulator, and its speed is not measured.

Each row adds to the one before:

| Change | Small | Kernel | Major | ms per MB |
|---|---|---|---|---|
| Format 1 | 6.31 | 18.06 | 41.59 | 42; 118; 139 |
| Symbols with hashed rows, sorted reads of the base, and jumps over bytes without edits | 6.45 | 18.04 | 43.26 | 26; 115; 118 |
| x86 addresses in gaps as absolute ones | 6.38 | 18.09 | 41.81 | |
| Dense rows instead of hashed ones | 6.24 | 17.69 | 40.69 | 28; 96; 98 |
| A dither from all bits of the range | 6.24 | 17.69 | 39.37 | |
| One lookup and four weights for a candidate, a window of 128 bytes, and the range coder in the assembly | 6.27 | 17.92 | 39.45 | 14; 50; 59 |

- **Hashed rows failed.** Loading them took 60% of a symbol's time. A table that fits the cache (4,096 rows) gave 58.5% for the major
  update: a collision between two alphabets does far more damage than one between two binary weights.
- **The dither was biased.** Every parameter, even one of another field, moved the size by 0.3 to 1 point at random. The dither came from bits
  of the range that are zero after each renormalization, so steps rounded down, which probably made the logits wrap around.
- **Most contexts of a candidate were useless.** Removing any one cost at most 0.04 points. The three predictions from the address
  matter most: 0.09 to 0.18 points each.
- **Order-2 contexts of literals** gained nothing beyond that noise, and are gone.
- **Format 1 ignored the learning rate of the hints' choices**, and used that of the last field. Its intended value of 50 gives hints of
  7.77%, and 200 gives 7.43%. Format 1 keeps the accident.

## gzip files

An earlier design proposed to repeat gzip's search, which I guessed at 2.5 MB/s and which fits one compressor. Format 2 instead patches the deflate
tokens as bytes. After a new changelog entry, the old entries mostly keep their tokens.

| With and without opened files, all else equal | Small | The whole 6.1 cloud kernel |
|---|---|---|
| Closed | 6.48 | 39.61 |
| Opened | 5.14 | 35.38 |
| Of that, the gzip patches | 0.44 | 1.06 |
| Supplements | 2.27 | 5.29 |

The cost is in small files: a changelog of 3 to 10 kB needs about 30% of its size, and one package with 118 kB of changed files needs 64%.
Uncompressed text would do better there, by less than 0.44 points.

The new gzip files join the base image, so the block copies from them like from any file. Treating them as holes, like modules, would have
discarded the gap tokens that the hints reuse. A machine without documentation needs their bytes from somewhere, and no range of the
package gives them, so the delta has a supplement. Storage grows; other machines do not download it.

## Kernel modules

The data part of the 6.12 cloud kernel took 8.6 s on one thread, 5.2 s on two and 3.7 s on four. The processor time is unchanged. Hints from the
old modules' tokens would be 1.5 times as fast for 1.5 points, but the intermediate versions of a chain have no tokens. I did not build them.

## zstd and gzip packages

Six tuning pairs, repacked: the plain form needs 8.0% of the zstd -19 packages and 6.3% of the gzip ones. A library's LZMA encoder supplies the tokens,
and the generator runs at 0.7 to 0.9 MB per CPU second.

## The generator

Searching for alignments took 41% of the time without hints, almost all in cache misses along hash chains at every position of a gap. Now only
positions that their own bytes select are indexed and searched, in buckets that are prefetched. The Viterbi search follows one state within
32 or more equal bytes, and starts no copy on an edit. Thunderbird went from 0.40 to 1.26 MB per CPU second, and the small packages from 0.75 to 1.35.

| Patch size | Ten small packages | 6.1 cloud kernel |
|---|---|---|
| One anchor in 6 positions | 5.88 | 36.49 |
| In 4 | 5.85 | 35.98 |
| **In 3** | 5.77 | 35.61 |
| In 2, for 15% more time without hints | 5.79 | 35.25 |
| In 3, with 11 alignments instead of 7 | 5.73 | 35.33 |

Runs of zeros were anchors at first, and their alignments displaced useful ones. What remains in a minor update is hints (60%) and decoding
both packages (20%). The origin also verifies each delta by a rebuild, which these figures omit.

## Workers and memory

Starting a worker took 14.5 ms of processor time, as much as a plain rebuild of about 300 kB. An idle one now waits 10 s for the next package.

A worker that compresses a full block needs the block (24 MiB), the match finder's links and heads, and the gaps' tokens (about 14 MiB).

| Attempt | MiB saved | Hints, in points |
|---|---|---|
| Links for 4 MiB instead of 8 | 32 | +0.48 |
| Links of the 4-byte keys for 2 MiB | 24 | +0.64 |
| Half as many heads for 8-byte keys | 8 | +0.09 |
| **Links of 3 bytes instead of 4** | 16 | None: format 1 decodes unchanged |

Packed links first cost 10% of a rebuild's time, and 4% with the recent ones also kept unpacked. A worker now peaks at 143 MB of RSS, of which
20 MB is the shared program, or at 71 MB for the plain form. Two have 286 MB. The storm's figure adds the peer, so it misses 300 MB
by that much when both cores compress full blocks. The floor without larger hints is about 125 MB for each, with packed tokens.

## Fuzzing

`go test -fuzz` found nothing in 545,000 inputs for the sections of both formats, 1.9 million headers, 819,000 pairs of packages and 1.7 million gzip files.
