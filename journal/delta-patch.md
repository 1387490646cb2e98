# The patch of a package delta

A feasibility study rebuilt packages from a bsdiff-like patch compressed with xz, plus hints coded against the old package's LZMA tokens. Three things ruled that design out:

- Installed files have no old tokens, and they are the only base of a new machine.
- An earlier, discarded implementation range-coded every intermediate version of a chain, and lagging machines set its storm's p99.
- Go has no LZMA encoder with optimal parsing to compress a patch's new bytes.

Percentages below are of the new `.deb`.

## New bytes are the package's own tokens

Between two copies, the patch stores the tokens that xz chose for the new package. Generation then needs no compressor, the tokens can refer to copied bytes, and the hints need not repeat them. Hints are 8.2% for Firefox 153.5 to 153.9 but 3.2% for 140 to 153, and no held-out delta exceeds 95% of its package. The price is that copies must start and end at token boundaries.

The patch needs no hints. On five tuning packages (12.7 MB, three runs), applying it took 58 to 66 ms per MB, against 515 to 521 for a whole rebuild. So an intermediate version of a chain costs an eighth of a rebuild, and more where much has changed.

## Choosing between copy and gap

The decoder reports each token's size, so a Viterbi search over the tokens can weigh it against the estimated size of a copy's edits. The estimate mattered much more than the entropy model. Patch sizes for four programs of the tuning set (7 MB), each row added to the one before:

| Change | Patch |
|---|---|
| A constant cost per edit and per edited byte | 15.0% |
| Cheap edits if their amount is recent, expensive repeats if the gap lacks their distance, retuned learning rates | 12.9% |
| Seven alignments instead of three; an edit is not recent because of another alignment at the same position | 11.8% |
| A new alignment must gain 14 bytes instead of 10 | 11.4% |

What did not help:

| Attempt | Effect, in points |
|---|---|
| Any one learning rate | 0.1 or less |
| A lower threshold for new alignments (4 bytes instead of 8). I expected more choices to help, but spurious alignments displace good ones. | +0.2 |
| Ranking hash candidates by equal bytes in a window instead of exact length | -0.07; removed |
| Hash chains of depth 24 instead of 6 | -0.05 |
| Indexing every offset instead of every third | -0.16, for three times the index |

In a major update the gaps dominate: 45 of 59 points in a sample of Thunderbird 140 to 153, 20 of them distances. Only a compressor stronger and slower than LZMA would shrink them; I did not try one. Opening gzip files and `vmlinuz` is not built either. `vmlinuz` is 33 of the 46 points of the cloud kernel's delta.

## Which files a part may use

Most packages have one data block, so one copy from a `copyright` file would fail nearly every delta on a machine without documentation. The first version used optional files whenever they added a quarter to the saving. A test showed the control part depending on a documentation file for the sake of its tar header, and a later run showed a data part depending on dpkg's `triggers` file. Now each member copies only from its own older version, and optional files must also save 8 KiB. The cost of these rules in bytes was not measured.

## The pairs

The 491 pairs are security updates of trixie and bookworm. apt refused the mirror's forky and sid as expired, so there are no rolling pairs. The tuning set is a sixth of the source packages, plus Thunderbird and the cloud kernels, which share code with the held-out Firefox and kernels.

I measured the held-out set twice: 29.4%, and 28.8% after the last two rows of the first table, which were chosen on the tuning set. The target of 28% is missed. The trixie pairs need 21.9%. The bookworm pairs need 38.7%, and major versions of two browsers are 39% of their bytes.

On 83 held-out libraries, `zstd -19 --patch-from` needs 33.6%, against 21.6% for the patches and 27.9% with hints. It then needs `xz -6`, at 0.45 MB per CPU second against 1.66. debdelta was not run.
