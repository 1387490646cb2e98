# A relay behind a recorded forwarder could change the gateway's answers

- **Found by:** reading. A model tester showed the same without a forwarder, with a peer that starts during the connection.
- **Symptom:** A process on the forwarder's port, or an HTTP proxy there, passed on the signatures and omitted the withdrawals. For an unsigned source with `trusted=yes`, it could supply any release file.
- **Cause:** That signature covers only the challenge.
- **Fix:** The peer also signs the body that has the hold and the withdrawals. An unsigned release file must have the hash that such a body names. Every other file has a hash or an OpenPGP signature.
  TLS was not built, because it cannot pass an HTTP proxy.
- **Cost:** One signature for each such answer, and one more request for each unsigned release file. A peer of release 0.3.0 signs no body, so its answers can still be relayed.
- **Test:** `withdrawal/relay-behind-forwarder-changes-nothing.py`
