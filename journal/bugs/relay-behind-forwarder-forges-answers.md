# A relay behind a recorded forwarder could change the gateway's answers

- **Found by:** reading.
- **Symptom:** A process on the forwarder's port, or an HTTP proxy there, passed on the signatures and omitted the withdrawals. For an unsigned source with `trusted=yes`, it could supply any release file.
- **Cause:** That signature covers only the challenge.
- **Fix:** The peer also signs the body that has the hold and the withdrawals. Behind a forwarder, an unsigned release file must have the hash that such a body names. Every other file has a hash or an OpenPGP signature.
  TLS was not built, because it cannot pass an HTTP proxy.
- **Cost:** One signature for each such answer, and one more request for each unsigned release file behind a forwarder. A peer of release 0.3.0 signs no body: its answers can still be relayed, and behind a forwarder its unsigned release files are not used.
- **Test:** `withdrawal/relay-behind-forwarder-changes-nothing.py`
