# Tests changed with the second fixes of the gateway's key and of plain packages

| Test | Change | Reason |
|---|---|---|
| `withdrawal/relayed-challenge-does-not-end-withdrawal.py` | The relay returns the key and all three signatures | Stricter. The one that it returned is now absent, so the script would have passed without a relayed signature. |
| `TestGatewayMustProveItsRecordedIdentity` | Release 0.3.0 is always accepted; two new relays are rejected | The design requires that a downgrade works. The new cases show that no relay obtains that signature. |
