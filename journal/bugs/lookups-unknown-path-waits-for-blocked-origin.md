# Behind a firewall, apt waited 30 s for a file that does not exist

- **Found by:** the model tester `lookups`.
- **Symptom:** With a firewall that passed only the mirror, an absent optional index or an outdated package delayed apt by its connection timeout. 0.2.0 took under 2 s.
- **Cause:** Since c3d21bb, a peer without a tracker answered the apt method 503 for an unknown path. After 503, unlike 404, the method asks the origin for a file that its mirror lacks.
- **Fix:** The method gets 404 from the last known head again. apt sees only its mirror's answer. Other clients still get 404 only for a confirmed head.
- **Cost:** Without a tracker, the method asks the origin for an unknown file [only if it answers a probe](hook-unconfirmed-404-skips-origin.md).
- **Test:** `e2e/scenarios/transfer/unknown-path-does-not-wait-for-blocked-origin.py` (also `--package`).
