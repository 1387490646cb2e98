# Route change delays stored package

- **Found by:** the model tester `laptop`.
- **Status:** The peer's delay is 0.8 s. The hook's own query follows it, which is a known issue.
- **Symptom:** After a route change to a network that drops packets, a stored package takes 1.7 s longer, where less than 1 s is promised. Version 0.2.0 passes.
- **Cause:** By the code, `WaitForFirstAnswer` takes the source timeout of 0.8 s, and the query of d41d1d4 adds 0.7 s.
- **Fix:** The two waits overlap.
- **Cost:** Just after a route change, a server must answer within 0.8 s instead of 1.5 s for the method to learn a missed withdrawal.
- **Test:** `e2e/scenarios/withdrawal/route-change-does-not-delay-stored-package.py`; `--whole-command` is an expected failure.
