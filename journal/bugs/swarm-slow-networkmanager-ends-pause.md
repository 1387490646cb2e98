# A slow answer of NetworkManager ended the upload pause

- **Found by:** the model tester `swarm`.
- **Showed as:** After one answer that took 4 s, a peer on a metered connection uploaded 10 MB (N4).
- **Cause:** A timeout counted as an absent service, and nothing read the property again until the next signal.
- **Fix:** Without an answer, the last value of either service applies, and the peer asks again after 1 s.
- **Test:** `e2e/scenarios/network/pause-survives-slow-networkmanager.py`.
