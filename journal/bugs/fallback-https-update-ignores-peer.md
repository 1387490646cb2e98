# An https mirror's 404 kept apt from asking the peer

- **Found by:** the model tester `fallback`.
- **Symptom:** The update failed beside a healthy peer.
- **Cause:** Two fixes combined: an https source asks its mirror first, and a 404 for a release file is final.
- **Fix:** A request that the peer has not seen goes to it after any failure of the mirror.
- **Test:** `e2e/scenarios/apt/https-update-uses-peer.py`
