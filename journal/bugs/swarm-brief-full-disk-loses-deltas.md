# A briefly full disk cost deltas until a restart

- **Found by:** the model tester `swarm`.
- **Showed as:** After 4 s without space and a further publish, the origin had no delta and none pending (D1, D2).
- **Cause:** The three attempts of each build failed within milliseconds, and only a restart reset their count.
- **Fix:** Each publish gives such a build one more attempt. A build that always fails therefore runs once per publish.
- **Test:** `e2e/scenarios/delta/deltas-survive-brief-full-disk.py`.
