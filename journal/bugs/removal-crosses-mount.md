# A start, `leave` or a purge deleted an operator's files

- **Found by:** the model testers `operator` and `fleet`.
- **Symptom:** A bind mount in the export was emptied, and `.pkgswarm-preserved-*` was deleted.
- **Cause:** `os.RemoveAll` and `find -delete` own everything below a path. `-xdev` and `--one-file-system` would not help, because a bind mount can have the same device.
- **Fix:** `durable.RemoveOwned` asks `statx` for mount roots and takes an ownership test. `leave` and the purge delete a list of the peer's names, and in an export's trees only links into the store and metadata. The purge runs without the program, so `postrm` repeats the rule, and a test compares the two lists. Deleting by link count was rejected: it removes names of an operator's hard links.
- **Cost:** A tree that was copied without its hard links stays, with a message.
- **Test:** `ended-export-keeps-mounted-files.py`, `purge-keeps-operator-files.py`
