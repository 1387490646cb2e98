# A LAN peer could not get a file that only the origin has

- **Found by:** the model tester `client`.
- **Symptom:** A held machine with an https source and an http origin could not install.
- **Cause:** `sharing = "lan"` forbade the encrypted session.
- **Fix:** A waiting client may open it for a file that the mirrors lack, and the peer ignores that server's subscriptions. A first attempt also opened it beside a mirror in backoff, which `transfer/unusable-origin-keeps-https-mirror.py` caught. With a stopped or full peer the file stays unavailable, because an https source never uses http.
- **Cost:** The server sees that machine's address.
- **Test:** `e2e/scenarios/apt/held-https-source-installs-without-replicas.py`
