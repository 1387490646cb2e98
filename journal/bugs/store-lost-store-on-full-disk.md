# A replica without its store exited on a full disk

- **Found by:** a model tester, in one run without a script.
- **Symptom:** The start failed with `mkdir store: no space left on device`. A lost `catalog.db` had the same effect. Withdrawn files then stayed in the export.
- **Cause:** The store and the catalog had to create their files when they were opened.
- **Fix:** On a peer, a database that does not fit counts as damaged, so each use tries to create it. While the exported files cannot be linked back, the tree stays, and withdrawn files are found by their content. A missing directory of the store no longer counts as a missing exported file.
- **Cost:** In that state, each withdrawal reads the whole export.
- **Test:** `e2e/scenarios/store/lost-store-recovers-on-full-disk.py`.
