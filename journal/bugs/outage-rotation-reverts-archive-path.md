# A key rotation after a restore reverts the archive's path

- **Found by:** the model tester `outage`.
- **Symptom:** After the backup, a copy of the archive was published unchanged from another directory. The origin was restored and its key rotated. `withdraw` then gave no warning, and a peer that reached only mirrors served the file.
- **Cause:** The new key cannot decrypt the roster's path, so `addMissingArchivePath` stores the backup's path, which still exists.
- **Fix:** `rotate-key` saves the previous key's path key, which cannot sign. The first start decrypts the path of the swarm's newest roster with it, encrypts that again, and deletes the file. A directory that has the current head under the previous key gets the new key's state.
- **Still open:** A rotation without the key of the swarm's newest roster, and `--offline --stolen`, whose previous roster may be a thief's. The backup's path then applies until the next publish. The script's variants `--lost-key` and `--stolen` are expected to fail.
- **Test:** `e2e/scenarios/recovery/rotation-keeps-archive-path.py`, also with `--offline`. It no longer accepts a warning instead of the withdrawal.
