# A `chown` after the upgrade makes a 0.2.0 peer delete retired files

- **Found by:** the model tester `lastcheck`.
- **Symptom:** The generation jumped, and an offline peer of 0.2.0 deleted a retired package when it returned.
- **Cause:** `origin/legacypeers.go` took new change times of the key files for a restore, except at the first start.
- **Fix:** Each start and each head replaces a `generation-marker-*` file, which has a random name and holds its own creation time. A copy over the existing files adds the backup's marker or creates it again, and `chown` does neither. Change times count only without a valid marker.
- **Limits:** `chown` still counts as a restore on a file system without creation times, and after a crash during a commit. The origin then prefers the jump, which cannot repeat a generation.
- **Cost:** Two more syncs per generation, on an origin that has a legacy peer time.
- **Test:** `e2e/scenarios/lastcheck-chown-after-upgrade-expires-retired-files.py`, `retest-rsync-restore-loses-acknowledged-head.py --overwrite`, `TestUpgradedOriginAssumesLegacyPeersUnlessItIsRestored`. The last one imitated a restore with `touch`, and now copies a backup over the files.
