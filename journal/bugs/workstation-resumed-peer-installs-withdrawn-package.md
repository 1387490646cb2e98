# A resumed peer served a withdrawn package

- **Found by:** the model tester `workstation`.
- **Symptom:** apt installed a package that was withdrawn during a suspension. The peer reached the origin and a mirror, but no tracker.
- **Cause:** After a suspension the peer only reconnected, so it learned the withdrawal at its next poll, up to 30 s later.
- **Fix:** A detected suspension or route change starts a state query, and requests wait for it.
- **Cost:** Requests wait up to 5 s for each such query if no server answers.
- **Not covered:** The detection takes up to 3 s, and uploads continue during the query.
- **Test:** `e2e/scenarios/workstation-resumed-peer-installs-withdrawn-package.py`, `TestRequestsWaitForTheQueryAfterAnInterruption`.
