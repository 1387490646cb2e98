# A container rejected its downgraded peer

- **Found by:** the model tester `break-trust1`.
- **Symptom:** After the peer's downgrade to 0.3.0, the container ignored its hold.
- **Cause:** The copy required the connection's signature, because a relay could get the earlier signature from any peer.
- **Fix:** A new peer does not give the earlier signature for a new client's challenge, so that signature is always accepted ([design](../gateway-authentication.md)).
- **Cost:** None: the peer still makes two signatures.
- **Test:** `container-obeys-hold-of-downgraded-peer.py`, `TestGatewayMustProveItsRecordedIdentity`.
