# A large roster never reached a peer on a slow link

- **Found by:** the model tester `core`.
- **Symptom:** With 3,500 withdrawals and only slow mirrors, the peer stayed on its generation. By the code, it also connected to no tracker and confirmed no head.
- **Cause:** Polls, confirmations and a tracker's first message ended after 5 s, even while data arrived.
- **Fix:** Received bytes extend those timeouts by the time that they take at 20 kbit/s. A round of confirmations ends 5 s after its last caller has left.
- **Test:** `e2e/scenarios/network/slow-peer-receives-large-roster.py`, `TestConfirmWaitsForALargeStateButNotForATrickle`, `TestFirstMessageMayTakeLongerThanTheDialTimeout`.
