# A hung write to the archive kept the origin from stopping

- **Found by:** an earlier lead, which the model fixer `publisher` reproduced.
- **Symptom:** The origin ignored SIGTERM if the archive hung during a write of `.pkgswarm/`, or at the origin's start.
- **Cause:** Closing the catalog waits for the export's transaction, and the shutdown waits for every loop. The [earlier fix](backup-hung-archive-blocks-stop.md) covered one loop.
- **Fix:** The origin exits once its shutdown has waited 10 s beside an archive access without progress. Acknowledged data is already durable.
- **Open:** Linux interrupts no write to a frozen file system, and a process ends only with its last thread (`--frozen`, an expected failure). That would need a separate process for the archive's writes, which was not tried. That process would block in the same call, even after SIGKILL, and stay in the service's control group. A check before each write cannot exclude a freeze just after it.
- **Test:** `e2e/scenarios/publish/hung-archive-write-does-not-block-stop.py`, also with `--restart`.
