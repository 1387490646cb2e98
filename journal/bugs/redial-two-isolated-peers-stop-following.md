# Two peers that reached only neighbors stopped following generations

- **Found by:** the model tester `redial`.
- **Symptom:** After their only neighbor with server access had restarted, both stayed on an old generation.
- **Cause:** A peer dialed past neighbors only while it had no session, and their session with each other never ended.
- **Fix:** While no server answers, a peer dials up to 8 past neighbors without a session, after it loses one and at each poll interval.
- **Cost:** Those dials, only on isolated peers.
- **Test:** `e2e/scenarios/redial-two-isolated-peers-stop-following.py`.
