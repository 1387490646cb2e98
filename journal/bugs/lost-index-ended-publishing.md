# After a restore with the trackers, nothing could be published

- **Found by:** the model testers `operator` and `fleet`.
- **Symptom:** Every publish failed with "recover the index", until a rotation with the offline root key.
- **Cause:** A peer supplied the newest head, but no node had all sections of its index, and the origin could build only on the parent's index.
- **Fix:** The publish builds that head's child from the catalog that it has, with a snapshot of every section. It first needs every replica's answer, because one of them may have the index; `remove-replica` works without the index.
- **Cost:** The servers lose the paths that only the lost index lists, and the publish cannot compare the archive's packages and dates with it. It warns. Peers fetch a snapshot.
- **Test:** `joint-restore-without-mirrors-publishes.py`, `restored-serve-publishes-again.py`.
