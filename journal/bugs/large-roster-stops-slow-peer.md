# A large roster never reached a peer on a slow link

- **Found by:** the model tester `core`.
- **Symptom:** With 3,500 withdrawals and only slow mirrors, the peer stayed on its generation.
- **Cause:** Each poll ended after 5 s, even while data arrived.
- **Fix:** A poll that reaches its limit quadruples that of the next, up to 320 s. A stalled response still ends after
  10 s.
- **Cost:** Polls with a hung server take longer.
- **Test:** `e2e/scenarios/core-large-roster-stops-slow-peer.py`.
