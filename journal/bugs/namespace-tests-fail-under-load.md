# Two network namespace tests fail under load (open)

- **Found by:** a full test run.
- **Symptom:** EOF and a dial timeout, at a load average above 300.
- **Cause:** Not confirmed. A new veth link can stay `LOWERLAYERDOWN` until a query of that link or deferred kernel work updates it. The hole punch test's timeout of 30 s also includes part of its set-up.
- **Fix:** None yet.
- **Test:** `TestHolePunchConnectsTwoHostsThatDropInboundConnections`, `TestOverlayConnectsAllHostsAndPreservesSourceAddresses`.
