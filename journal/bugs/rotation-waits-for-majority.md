# The origin served nothing while a rotation waited

- **Found by:** the project's own review; the model tester `operator` reproduced it.
- **Symptom:** Without a tracker majority it answered neither HTTP nor `status`. With one dead and one restarted voter it never started, so the dead one could not be replaced.
- **Cause:** The wait preceded the servers, and a voter that was catching up did not count.
- **Fix:** The origin serves files and `status`, and withholds only the new state. A voter with votes on its disk counts.
- **Test:** `e2e/scenarios/recovery/rotation-does-not-wait-for-majority.py`, `TestPendingRotationServesFilesButNoStateUntilARestartedVoterAnswers`.
