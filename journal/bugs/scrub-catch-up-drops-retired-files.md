# A restored replica deleted retired packages from its export

- **Found by:** the model tester `scrub`.
- **Symptom:** After a state restore and a switch by snapshot, the packages that were added and retired since the backup left the export.
- **Cause:** The export took its retired files only from the catalog, which applies a retired list after the switch.
- **Fix:** A switch whose export is ahead of the catalog links the files of the signed retired lists into the store. While the catalog lacks a retired list, the export keeps the stored files that the collection keeps.
- **Cost:** That switch hashes the retired files.
- **Test:** `e2e/scenarios/export/catch-up-keeps-retired-files.py`
- **Not covered:** by reading, such a package still leaves if the origin no longer lists it (it retains 28 generations, a peer 32), if the store is full, or if the target is newer than the export and its retired list is unavailable.
