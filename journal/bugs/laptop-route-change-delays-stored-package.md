# Route change delays stored package

- **Found by:** the model tester `laptop`.
- **Status:** Fixed. A whole installation takes 0.9 s longer instead of 1.5 s.
- **Symptom:** After a route change to a network that drops packets, a stored package takes 1.7 s longer, where less than 1 s is promised. Version 0.2.0 passes.
- **Cause:** By the code, `WaitForFirstAnswer` takes the source timeout of 0.8 s, and the query of d41d1d4 adds 0.7 s.
- **Fix:** For a download, the two waits overlap. For an installation, the peer delivers a stored package at once and only the hook waits.
  That applies only if a tracker pushed states until the route change. After a start, a suspension or an outage, the peer may have missed hours, and a slow server keeps both timeouts.
- **Cost:** Just after a route change, a server must answer within 0.8 s instead of 1.5 s for the method to learn a missed withdrawal.
- **Test:** `e2e/scenarios/withdrawal/route-change-does-not-delay-stored-package.py`.
