# A hung UPower ended the pause on a metered connection

- **Found by:** the model tester `mount`.
- **Showed as:** Uploads resumed after 513 s (N4).
- **Cause:** The fix of [a slow answer](swarm-slow-networkmanager-ends-pause.md) repeated the call every 4 s. With 128 unanswered calls the bus refused the call to NetworkManager too, which counted as an absent service.
- **Fix:** Each property has at most one unanswered call.
- **Test:** `e2e/scenarios/network/pause-survives-slow-networkmanager.py --hung-upower`.
