# A thief's files stayed answerable after the recovery

- **Found by:** the model tester `operator`.
- **Symptom:** After `rotate-key --stolen` and a publish, the origin, new peers and exports served the forged package as a retired file.
- **Cause:** The recovery publish retired the thief's entries like any others.
- **Fix:** The first revision of an epoch revokes every retired row. A revoked row keeps its content and piece numbers, but answers no path. The origin retires anew the rows that were live in a generation that its own catalog built, and peers load that retired list during the switch.
- **Cost:** An origin cannot tell a genuine entry from a forged one unless its catalog built it, because the thief's key signs the same fields. After a theft, a rebuilt origin therefore answers earlier retired files only by hash and piece number. [A rotation without a theft and an upgraded origin](precautionary-rotation-drops-retired-files.md) keep them. Peers of 0.2.0 keep the forged paths until their retention ends.
- **Test:** `e2e/scenarios/recovery/forged-file-is-refused-after-recovery.py`, `operator-theft-recovery-keeps-retired-files.py`, `TestNewEpochRetainsOnlyTheEntriesThatTheOriginPublished`
