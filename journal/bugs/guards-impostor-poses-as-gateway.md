# Another process could pose as the gateway

- **Found by:** the model testers `guards` and `boundary`.
- **Symptom:** A process on the port of a stopped peer ended a container's hold and withdrawals, hung `apt-get update`, or made the method grow without a limit. One on another address of `localhost` relayed the challenge to the running peer, and ended them on the host too.
- **Cause:** apt's copy had no gateway key, and no address but a loopback one was checked. The signature covered only the challenge. The method read interim responses and headers of any size before it, and accepted unsigned health checks.
- **Fix:** See [the decision](../gateway-authentication.md). The method also ignores a future `Last-Modified`.
- **Cost:** One pipelined request and one more signature for each connection. A container needs `apt enable` again when its peer changes.
- **Tests:** in `e2e/scenarios/`, `apt/impostor-on-gateway-port-does-not-stall-apt.py`, `withdrawal/relayed-challenge-does-not-end-withdrawal.py`, `withdrawal/impostor-does-not-end-container-overrides.py` and `withdrawal/container-accepts-only-recorded-gateway.py`; `TestGatewayMustProveItsRecordedIdentity`, `TestPeerCannotDateFileInFuture`.
