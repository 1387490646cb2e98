# A restored origin's withdrawal missed the mirrors

- **Found by:** the model testers `publish` and `operator`.
- **Symptom:** `withdraw` exited 0, and a peer that reached only mirrors served the file.
- **Cause:** The export was skipped silently unless the publish log had the current generation.
- **Fix:** The origin writes the roster beside the archive's own head. This is a partial fix: a backup of three files does not name the archive, so there the command only warns until the publish that ends the documented restore.
- **Test:** `e2e/scenarios/publish-withdrawal-not-exported-to-mirrors.py`, `e2e/scenarios/operator-restored-origin-withdrawal-misses-mirrors.py`.
