# Leads about publishing

The model testers `archive` and `sysadmin` left these leads. Those that reproduced and are fixed have a file `bugs/archive-*.md`.

| Lead | What was tried | Result |
|---|---|---|
| A restored origin without trackers serves its backup's `Release` | Read `serveFile` and the promises. | By design: downloads continue without a majority, and the files are those of one generation. Only a peer promises a confirmed `InRelease`. |
| `--stolen --offline` after a catalog loss, with a gap in the publish log | Read `markPublishedGenerations`; not run. | The paths of the generations before the gap end, because a thief's generation in the gap looks like a failed publish. The content stays available by hash. The guide states this limit. |
| `fdatasync` errors of an archive on FUSE or NFS | Read `cleanPages`; not run on either. | `EOPNOTSUPP` is now ignored, like `EINVAL` and `ENOSYS`, without a test. Any other error refuses the publish and names the path. |
| Deltas at the origin | Ran `delta-lost-delta-blocks-old-replica.py`; wrote no new workload. | It passes. |
| `--keyring` against apt 3 | `archive-keyring-agrees-with-both-apts.py` runs about 90 indexes through both apts. | They agree after the fixes. It does not vary `Sources`, translations or signatures. |
| xz filters for ARM64 and RISC-V | Not run. | The decoder lacks them, so such an index is refused wherever it must be decompressed. |
| `lost_files` lists index paths for some generations after an old or deleted `catalog.db` | Not tried. | |
