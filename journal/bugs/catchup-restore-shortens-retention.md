# A restore shortens a replica's retention

- **Found by:** the model tester `catchup`.
- **Symptom:** A replica with an old state directory deletes exported packages that the origin has stopped retaining.
- **Cause:** The catch-up learns retired files only from the signed retired lists.
- **Fix:** Each tree has a checksummed copy of the catalog's retired entries, `.pkgswarm/export-retired`. A switch stages them if the export is ahead of the catalog, a peer wrote the tree in place, and the epoch is the same. The files are verified against those hashes. That also covers a lost catalog or state directory.
- **Cost:** One more file in each tree, and for each update of a tree one catalog scan, plus one for each section with retired entries. A full disk omits the file.
- **Open:** A tree of 0.2.0 has no copy, and so no hash for such a file. Keeping it unverified could keep corrupt data (B3). The model fixer `blobs` searched every file in `.pkgswarm/` of the failing case for the hash of the missing package, which was published after the backup. None has it, so the replica cannot verify that file. It moves to `.pkgswarm-preserved-NAME`, and is not deleted.
- **Test:** `e2e/scenarios/export/restore-keeps-retention.py`; `--released` is an expected failure. `TestRetiredCopyAppliesOnlyIfIntactAndOfAnEarlierGenerationOfTheEpoch`.
