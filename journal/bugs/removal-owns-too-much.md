# The first fix of `leave` and the purge still deleted too much

- **Found by:** the model tester `break-store`.
- **Symptom:** `leave --apt-root` deleted the host's state. Both deleted a hard-linked snapshot of the export. A purge deleted `catalog.db.BACKUP`, emptied a mount in `/etc`, and on a full `/tmp` deleted foreign files. `leave` after `apt disable` missed a configured store.
- **Cause:** A path from the image's settings was not confined to the image. Any directory with the export's marker counted as the export. A truncated list of inodes ended with a pattern that matches every file.
- **Fix:** The path must lie below the root, a tree needs a valid identity, the names are exact, a failed write ends the removal, and `join` records a configured directory in `peer.toml`.
- **Cost:** An export that was moved and never used again stays, with a message.
- **Test:** `leave-deletes-only-state-of-its-root.py`, `removal-keeps-operator-snapshot.py`, `purge-on-full-disk-keeps-operator-files.py`, `purge-keeps-mounted-settings.py`, `leave-after-disable-deletes-configured-store.py`
