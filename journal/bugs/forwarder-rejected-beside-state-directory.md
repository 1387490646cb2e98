# apt rejected a port forwarder beside a visible state directory

- **Found by:** the model tester `break-trust1`.
- **Symptom:** apt never used the peer, and `apt enable` did not repair that.
- **Cause:** The state directory always required the connection's signature, and overruled the copy.
- **Fix:** `apt enable` records a forwarder at a literal loopback address if that proves the state directory's key.
- **Cost:** One request in `apt enable`, of up to 1 s. An existing forwarder needs that command once after the upgrade.
- **Test:** `forwarded-gateway-is-used-beside-state-directory.py`.
