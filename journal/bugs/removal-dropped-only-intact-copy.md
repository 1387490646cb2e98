# `remove-replica` dropped the only intact copy

- **Found by:** the model tester `core`.
- **Symptom:** The origin's copy of a retired package had one wrong byte. The command removed both replicas without a warning, and the file was lost.
- **Cause:** It checked only presence and size.
- **Fix:** The origin and the remaining replicas hash their files first, and the origin then fetches what it lacks.
- **Cost:** A removal reads each remaining store once. Publishes continue meanwhile.
- **Test:** `removal-of-replicas-keeps-intact-copy.py`, `TestVerificationFindsACorruptFileAndNamesASilentReplica`.
