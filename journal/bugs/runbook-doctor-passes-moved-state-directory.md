# `doctor` passed a peer that apt rejected

- **Found by:** the model tester `runbook`.
- **Symptom:** After a change of the peer's state directory, apt bypassed the peer and downloaded a withdrawn package, and the `apt` check was ok.
- **Cause:** apt's `State-Directory` still had the previous gateway key. `doctor` made only a health check, which has no challenge.
- **Fix:** The check fails if apt reaches this peer over loopback and expects another key, and names `apt enable --state-directory`. Until then apt still rejects the peer, which it cannot tell from another process on the port. A directory without a key passes, because apt then uses the peer.
- **Test:** `e2e/scenarios/cli/doctor-detects-moved-state-directory.py`
