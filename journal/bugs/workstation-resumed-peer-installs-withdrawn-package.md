# A resumed peer served a withdrawn package

- **Found by:** the model tester `workstation`.
- **Symptom:** apt installed a package that was withdrawn during a suspension. The peer reached the origin and a mirror, but no tracker.
- **Cause:** After a suspension the peer only reconnected, so it learned the withdrawal at its next poll, up to 30 s later.
- **Fix:** A detected suspension or route change starts a state query, and requests and uploads wait for it.
  Before the detection, and while the peer assumes an outage, a package request of the apt method starts a query.
- **Cost:** If no server answers, the first kind of query takes up to 5 s, and the second up to 0.7 s, at most once in 5 s.
- **Not covered:** Uploads and plain HTTP requests before the detection (up to 3 s), after a failed query, and between the end of an outage and the next answer.
- **Test:** `e2e/scenarios/withdrawal/resumed-peer-refuses-withdrawn-package.py`, `e2e/scenarios/withdrawal/withdrawal-is-enforced-after-resume-in-outage.py`,
  `TestSourceIsNotCurrentDuringTheQueryAfterAnInterruption`, `TestWatcherReportsAnOverdueHeartbeat`, `TestRequestsWaitForTheQueryAfterAnInterruption`.
