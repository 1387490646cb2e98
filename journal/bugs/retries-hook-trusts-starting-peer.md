# A cached package is installed before the peer has started

- **Found by:** the model tester `retries`.
- **Symptom:** apt installed a cached package that was withdrawn while the peer was stopped behind its activation socket.
- **Cause:** The hook reads the saved withdrawals. The health check of 2fa412b started the peer, which answered before it had the signed state.
- **Fix:** The hook's request starts the peer, which answers after its first query. Without a current answer in 1 s, the hook [asks the servers](withdrawal-while-stopped.md).
- **Test:** `e2e/scenarios/withdrawal/hook-distrusts-starting-peer.py`.
