# A stopped peer misses a withdrawal

- **Found by:** the model tester `client`.
- **Symptom:** apt installed a package that was withdrawn after the peer had stopped.
- **Cause:** Only the peer receives and verifies the signed state.
- **Fix:** None was tried. `docs/reference/apt.md` says that a stopped peer learns of no new withdrawal. The method
  would have to fetch and verify the state itself, and could still not know of a withdrawal that no reachable server
  has. With the packaged socket, apt starts the peer, which now waits for the state.
- **Cost:** None.
- **Test:** `e2e/scenarios/client-jc1-withdrawal-while-stopped.py`.
