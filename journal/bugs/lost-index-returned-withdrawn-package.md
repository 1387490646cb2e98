# A publish without the newest index returned a withdrawn package

- **Found by:** the model tester `break-copies`.
- **Symptom:** After a joint restore, every node served a package whose withdrawal had expired.
- **Cause:** The build retired the backup's live entries. Only a catch-up revoked entries after an expiry.
- **Fix:** The child of a lost head keeps no retired entry if a withdrawal has expired since the catalog's head.
- **Cost:** In that case the backup's other retired files end too, because nothing tells which one was withdrawn.
- **Test:** `lost-index-returns-no-withdrawn-package.py`.
