# The loss of the only voter made a peer of 0.2.0 delete its retired files

- **Found by:** the model tester `voter`.
- **Symptom:** The generation jumped, and a returning replica of 0.2.0 deleted a package that was retired one generation earlier.
- **Cause:** Only the trackers' disks and the origin's memory recorded that such a peer exists.
- **Fix:** The origin saves that time too.
- **Test:** `e2e/scenarios/recovery/jump-keeps-files-of-old-peer.py`
