# A publish without the newest index accepted a changed package

- **Found by:** the model tester `break-copies`.
- **Symptom:** New bytes at a package's path, or an older `Date`, replaced what a running peer served.
- **Cause:** One missing section discarded all sections of the head, so only the backup's catalog restricted the publish.
- **Fix:** The publish fetches each snapshot that a node has, and compares the archive with it. It warns of each other section.
- **Cost:** One more request for each section. The retired lists of the lost head are still not compared.
- **Test:** `lost-index-refuses-changed-package.py`.
