# A restoring origin delays a peer of 0.2.0

- **Found by:** the model tester `probes`.
- **Symptom:** A peer of 0.2.0 with `--sharing off` that also requested lost files got 1 of 30 stored packages in 27 s. With an origin of 0.2.0 it took 0.2 s.
- **Cause:** The origin answers 503 for a file that it may still restore. 0.2.0 backs off from a server after every error except a missing file or wrong content (`recordFailure`).
- **Open:** The only status that avoids the backoff says that the file does not exist, and 0.2.0 passes that to apt as 404 for a live file. The delay ends with the restore, so it is the smaller harm. No change was tried.
- **Test:** `e2e/scenarios/recovery/restoring-origin-does-not-delay-old-peer.py`, an expected failure.
