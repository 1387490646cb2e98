# The export is output only

## Problem

Of 53 export bugs, 11 came from guessing who owns a tree and 12 from recovering state out of it. Each switch also deleted
and linked a whole tree, because a directory that was reused for a later generation had shown a slow `rsync` two generations.

## Layout

| Option | Result |
|---|---|
| Link a new tree for each switch (f16bded) | Correct. 33 CPU s at 60,000 files. |
| One pool, and an exchange of `dists/` only | Rejected by reading: mutable files also lie in the root, in `.pkgswarm/` and in `project/`, and would not switch together. |
| A pool behind a symbolic link | Rejected: `rsync -a` would copy the link. |
| **Two alternating trees; a directory above a changed mutable path gets a new inode** | Chosen. Each changed path is linked twice. A late reader fails as before. |

The changed paths come from a comparison of the catalog with a record of each tree in memory. A change feed of the catalog would
avoid that scan, but needs a case for pruning, revocation and rebuilds each. The record costs about 30 MB at 60,000 files.

A switch still checks each file of the staging tree with `lstat`. Without that, a file that somebody deleted would be missing from
every second generation until the daily check.

## Ownership

The design review proposed to refuse every tree without a valid identity, and to delete the preserved directory. Exports of 0.2
have no identity and must open, and their retired packages must stay exported. So one rule decides for each file instead:
what the peer cannot prove to be its own is moved aside. Deleted: the unsigned list of retired entries, the verification of a tree
without a catalog, the third tree, and the search of index objects for known paths.

## What failed

- Accepting every tree with a marker and no identity lost no file, but broke the promise that a copy is refused. `isWrittenInPlace` stays.
- Each link counted as a use of its blob, which changed the order of evictions.
- The aim of 500 deleted lines was missed: about 1,560 went and 1,500 came. The record of the trees, which makes a switch incremental, replaced most of what went.

## Cost of a 2% switch

```sh
go run ./cmd/pkgswarm-bench export-switch --updates 7
```

60,000 files, 2 GB, the whole exporting peer until it is idle, on a shared 32-core virtual machine. The runs were not alternated.

| Version | CPU s of each switch | Peak MB |
|---|---|---|
| f16bded | 56.0, 33.1, 34.7 | 98 |
| This layout alone | 3.0, 3.4, 6.4, 3.3, 3.4, 20.3, 3.5 | 119 to 156 |

The two higher figures were not profiled; a collection starts about a minute after a switch.

**Roofline.** 1,200 files are downloaded and committed (320 µs each for the file, 0.1 s for hashing 40 MB: 0.5 s), and linked
and unlinked in two trees (44 µs: 0.1 s). One `lstat` of each file adds 0.2 s. That is 0.8 CPU s at 60,000 files, and 3.6 at 300,000.

**Profile** of about 3.3 CPU s for each switch: key reconciliation 35%, the garbage collector 19%, the search for missing files 10%, the
export itself 10%. The first and the third visit every stored file.
