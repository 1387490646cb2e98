# Leads about `verify` and `rsync` that break no promise

The model fixer `blobs` tried each on the real programs, and changed nothing.

| Lead | Trial | Result |
|---|---|---|
| Files leave the export after an interrupted `verify`. | 12 interruptions across the command, on an intact replica with 150 packages, twice | No file left. `exported_generation` can be 0 until the next refresh. |
| The same, with corrupt files | 20 corrupt packages | The deleted packages and their piece hash lists returned within a second (E5). |
| Files leave the export during lasting read errors. | EIO for each read of one blob's path, and of one exported piece hash list | `verify` replaced the file, and none was missing in the next 6 s. A disk that fails every read was not tried. |
| `rsync` exits 24 on `.pkgswarm/state.tmp`. | Continuous copies during 150 roster changes | None of 442 copies of a replica's export failed; it has no such file. One of 434 copies of the origin's archive did, because the origin replaces the state through that name. A repeated copy succeeds, and any file that a publisher deletes has the same effect. |
