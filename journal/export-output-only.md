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

A file at a listed path first counted as the peer's whatever its content, so an operator's replacement was deleted. Now it must have a published hash, be
linked in both trees, or have the inode that the running exporter recorded. A published hash alone was not enough: it deleted a dropped image from an adopted copy.

## What failed

- Accepting every tree with a marker and no identity lost no file, but broke the promise that a copy is refused. `isWrittenInPlace` stays.
- Each link counted as a use of its blob, which changed the order of evictions.
- The aim of 500 deleted lines was missed: about 1,560 went and 1,500 came. The record of the trees, which makes a switch incremental, replaced most of what went.

## Cost of a 2% switch

```sh
go run ./cmd/pkgswarm-bench export-switch --updates 7
```

60,000 files, 2 GB, the whole exporting peer until it is idle, on a shared 32-core virtual machine. Each row is one run, and includes the
rows above. **The runs were not alternated, and the load differed**; at a load of 90 the same work took up to 1.7 times the CPU time.
The last column comes from profiles, and so depends less on the load.

| Version | Load | CPU s of each switch | Own gain |
|---|---|---|---|
| f16bded | 10 | 56.0, 33.1, 34.7 | |
| This layout | 2 | 3.0, 3.4, 6.4, 3.3, 3.4, 20.3, 3.5 | 30 s |
| Keys are reconciled only for added entries | 90 | 3.3, 4.1, 4.1, 8.2, 5.1, 5.5, 11.2, 5.2, 5.5, 11.8, 5.5, 6.0, 32.3, 6.0 | From 35% of a switch to 1% |
| Missing files are sought only among added entries | 90 | 2.3, 3.3, 3.1, 3.1, 6.9, 4.0, 4.0, 3.7, 3.8, 8.1, 4.1, 4.2, 25.0, 4.7 | 1.0 to 1.8 s beside the row above, which ran at the same time |
| The heap may double; the store's own deletions cause no scan | 70 | 3.3, 3.5, 3.9, 6.6, 3.7, 3.6, 6.2, 3.4, 3.3, 6.6, 3.3, 3.6 | Garbage collector from 15% to 4%, for 30 MB; not visible in the total |
| A collection skips live files early | 35 | 2.2, 2.9, 4.0, 2.6, 2.7, 3.1, 16.8, 3.4, 3.2, 3.1, 5.3, 3.3 | A collection adds about 1.5 to 2 s instead of 3 |
| A canceled refresh keeps the record | 50 to 140 | 2.1, 2.6, 2.7, 2.5, 2.3, 2.8, 2.5, 2.6, 4.2, 2.6, 2.5, 2.7, 2.6, 2.7 | No switch of over 15 s in this run |

The figures of 4 to 12 s include a collection, which follows a switch within a minute. The outliers of 17 to 32 s look like a scan and a sync of a
whole tree. The first guess, the store's own deletions, did not end them. The second is by reading: a refresh that a switch cancels dropped the record.

With 300,000 files, the fifth row's version took 22.4, 28.0, 13.5, 25.0 and 13.0 CPU s at a load of 50 to 160, and 535 MB. f16bded took 189 in another benchmark.

**The targets of 2 and 6 CPU s are missed.** Three passes still follow the size of the archive: the `lstat` of the staging tree (12% of a switch),
the comparison with the catalog (8%), and the collection.

**Roofline.** 1,200 files are downloaded and committed (320 µs each for the file, 0.1 s for hashing 40 MB: 0.5 s), and linked
and unlinked in two trees (44 µs: 0.1 s). One `lstat` of each file adds 0.2 s. That is 0.8 CPU s at 60,000 files, and 3.6 at 300,000.

**A later profile** of seven switches at a load of 200 (4.3 CPU s each) has no large item: the `lstat` pass takes 20%, the comparison with the catalog 10%, the collection 8%,
`fsync` 8% and the new links 7%. Two other orders of that pass gained nothing. For 90,000 files with one directory for each package, the map's order took 0.34 to 0.38 s,
sorted paths 0.37 to 0.41 s, and sorted paths with a descriptor for each directory 0.56 to 0.57 s. With 256 directories, all three took 0.28 to 0.41 s.
