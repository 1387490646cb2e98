# A key rotation after a restore reverts the archive's path

- **Found by:** the model tester `outage`.
- **Symptom:** After the backup, a copy of the archive was published unchanged from another directory. The origin was restored and its key rotated. `withdraw` then gave no warning, and a peer that reached only mirrors served the file.
- **Cause:** The new key cannot decrypt the roster's path, so `addMissingArchivePath` stores the backup's path, which still exists.
- **Remains open:** No fix was attempted, for lack of time to test one. `rotate-key` could encrypt the path again, but an offline rotation has only the backup's roster, and a rebuild lacks the previous key. A complete fix needs a path key that outlives the signing key. The next publish corrects the path and writes the withdrawal.
- **Test:** `e2e/scenarios/outage-rotation-reverts-archive-path.py`, an expected failure.
