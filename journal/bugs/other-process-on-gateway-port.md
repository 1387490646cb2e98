# Any process on the gateway's port was trusted

- **Found by:** the model tester `client`.
- **Symptom:** While the peer was stopped, a file server on its port hid updates, ended a hold and supplied packages.
  The journal had recorded the risk.
- **Cause:** The method did not authenticate the gateway.
- **Fix:** The peer signs a challenge on each connection. The method verifies it with the key in `apt-overrides.json`.
  Without that file, or for a gateway on another host, it has no key to check.
- **Cost:** One signature per connection; new fields in `peer.json` and `apt-overrides.json`.
- **Test:** `e2e/scenarios/apt/other-process-on-gateway-port-is-ignored.py`.
