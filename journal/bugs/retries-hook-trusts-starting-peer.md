# A cached package is installed before the peer has started (open)

- **Found by:** the model tester `retries`.
- **Symptom:** apt installed a cached package that was withdrawn while the peer was stopped behind its activation socket.
- **Cause:** The hook reads the saved withdrawals. The health check of 2fa412b started the peer, which answered before it had the signed state.
- **Fix:** None. That query [was undone](withdrawal-while-stopped.md). Asking the gateway after it has learned the missed state was not tried.
- **Test:** `e2e/scenarios/retries-hook-trusts-starting-peer.py`, an expected failure.
