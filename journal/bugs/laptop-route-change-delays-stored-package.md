# Route change delays stored package

- **Found by:** the model tester `laptop`.
- **Status:** Open; a known issue.
- **Symptom:** After a route change to a network that drops packets, a stored package takes 1.7 s longer, where less than 1 s is promised. Version 0.2.0 passes.
- **Cause:** By the code, `WaitForFirstAnswer` takes the source timeout of 0.8 s, and the query of d41d1d4 adds 0.7 s.
- **Fix:** None was attempted. One deadline for both waits would shorten the time to learn a withdrawal.
- **Test:** `e2e/scenarios/laptop-route-change-delays-stored-package.py`, an expected failure.
