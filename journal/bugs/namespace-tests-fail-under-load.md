# Two network namespace tests failed under load

- **Found by:** a full test run.
- **Symptom:** EOF and a dial timeout, at a load average above 300.
- **Cause:** Not confirmed, because the failures did not recur. A new veth link drops packets until a query of that link or deferred kernel work activates it. The hole punch test's timeout of 30 s also included its set-up, and killed the processes.
- **Fix:** The test beds query each new link. The timeout starts after the set-up; it is the same for the hole punch itself.
- **Test:** `TestHolePunchConnectsTwoHostsThatDropInboundConnections`, `TestOverlayConnectsAllHostsAndPreservesSourceAddresses`.
