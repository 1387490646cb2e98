# Two peers that reached only neighbors stopped following generations

- **Found by:** the model tester `redial`.
- **Symptom:** After their only neighbor with server access had restarted, both stayed on an old generation.
- **Cause:** A peer dialed past neighbors only while it had no session, and their session with each other never ended.
- **First fix, incomplete:** It dialed only while no server answered. The model tester `skipped` showed the same stall beside a stale mirror or a partitioned tracker.
- **Fix:** While no tracker pushes heads, a peer dials up to 8 past neighbors without a session, after it loses one and at each poll interval.
- **Cost:** Up to 32 dials per poll interval on a peer with sessions and without a reliable tracker.
- **Test:** `e2e/scenarios/network/two-isolated-peers-keep-following.py`, `skipped-stale-mirror-stops-redials.py` and `skipped-partitioned-tracker-stops-redials.py`. The stale-mirror script passed without its fix in 2 of 9 runs.
