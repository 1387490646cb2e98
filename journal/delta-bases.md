# Publishing deltas, and their two bases

## Where the index names a delta

Released peers refuse another index version, so an entry cannot gain a field.

| Option | Verdict |
|---|---|
| The `Patches` of the package's entry | Not built: a released peer would fetch each as a patch of an apt index. |
| A list of deltas in a file of its own | Not built: one more download before each upgrade. |
| **An ordinary entry whose path names the target, the base and the installed package** | One prefix lookup in the catalog. A released replica stores and serves deltas unchanged, which a test checks. |

The origin derives the missing and obsolete deltas from its catalog, so it has no queue to recover. The first version retired a
chain's older deltas whenever the newest one was late, because they then led to no live package. Pending pairs now count as links.

## Installed files against the stored package

One delta serves both. The speeds are those of the codec on 432 pairs, 1.2 GB, in MB of package per CPU second.

| Package size | Pairs | Installed files | Stored package |
|---|---|---|---|
| Under 100 kB | 107 | 0.81 | 0.73 |
| To 1 MB | 215 | 1.74 | 1.48 |
| To 10 MB | 90 | 2.19 | 1.86 |
| Larger | 20 | 2.09 | 1.83 |
| All | 432 | 2.07 | 1.80 |

| | Installed files | Stored package |
|---|---|---|
| Available | From the first upgrade | After one download, while it is retained |
| Disk | None | The package, and its uncompressed blocks during a rebuild |
| Fails if | A file is edited, or excluded as documentation often is | It is corrupt or evicted |

The worker tries the installed files first, which are 15% faster, and the stored package for a part that fails. In the
100-machine storm of seed 11, the ten most frequent failures were all missing documentation, on at most six machines each.
All files were in the page cache; a cold disk was not measured.

A chain patches its intermediate versions and compresses only the last. Tests cover it, but real pairs give no three
consecutive versions, so its gain is not measured.
