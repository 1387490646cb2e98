# A resumed peer uploaded a withdrawn file before it noticed the suspension

- **Found by:** the model tester `holdback`.
- **Showed as:** A neighbor's request that had waited on an open session got the file (R7, R11), in 7 of 8 runs.
- **Cause:** Uploads stopped only when the next heartbeat had changed the upload policy.
- **Fix:** The writer checks the state before it sends a piece, and otherwise ends the session.
- **Test:** `e2e/scenarios/withdrawal/resumed-peer-checks-queued-request.py`.
