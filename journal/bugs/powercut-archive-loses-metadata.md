# A power loss emptied files in the archive's `.pkgswarm/`

- **Found by:** the model tester `steward`; reproduced by the model fixer `powercut`.
- **Symptom:** After a power loss just after a publish, 8 of 14 files were lost or damaged, and a peer that reached only the mirror got no generation. After a withdrawal, the state lost that change.
- **Cause:** The origin synced nothing there, and relied on its repair. That needs a running origin with a tracker majority, follows a round of the restore loop, and is skipped by a restored origin until it publishes.
- **Fix:** An export syncs the files that it wrote, and their directories, before it replaces the state. The state and `published-entries` are synced before and after their rename. A file system without `fsync` is accepted.
- **Cost:** One concurrent `fsync` for each new object, delta and changed directory in a publish; two for a roster change.
- **Remaining:** A process does not sync the intact files that a killed one wrote. The archive tool must sync its own files.
- **Test:** `e2e/scenarios/publish/archive-metadata-survives-power-loss.py`, also with `--withdraw`.
