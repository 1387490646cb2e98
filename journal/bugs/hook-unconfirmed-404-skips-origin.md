# An unconfirmed 404 disabled the fallback to the origin

- **Found by:** reading; reproduced by the model fixer `hook`.
- **Symptom:** With lists ahead of the mirror and of a peer without a tracker, apt failed with 404. With a stopped peer it succeeded.
- **Cause:** The peer answered 404 from its last known head, and the method took that as proof that the origin lacks the file.
- **Failed attempt:** Answering 503 brought back [the wait for a blocked origin](lookups-unknown-path-waits-for-blocked-origin.md).
- **Fix:** Such a 404 has `Pkgswarm-Unconfirmed`. The method then uses the origin if that answers a probe.
- **Cost:** A file that exists nowhere fails up to 0.8 s later.
- **Test:** `e2e/scenarios/apt/unconfirmed-404-tries-origin.py`.
