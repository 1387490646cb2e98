# A reverse proxy's clients shared one address's limits

- **Found by:** reading the code.
- **Symptom:** Behind a proxy on another host, the whole swarm got 64 transfers and 256 sessions. Behind one on loopback, one client got all 70 transfers that it opened.
- **Cause:** The limits and the bans of the origin and the replicas used the socket's address.
- **Fix:** The client is the last entry of `X-Forwarded-For` that a trusted proxy added. Loopback is always trusted, and `--trusted-proxy` adds networks.
- **Rejected:** Trusting every private address needs no setting, but lets any client of a private swarm evade its limit or get another banned. Trusting the addresses of the signed URL fails for a load balancer, whose outbound addresses differ.
- **Limit:** A proxy on loopback that passes a client's own header unchanged lets that client choose its address.
- **Test:** `e2e/scenarios/network/origin-limits-each-client-of-its-proxy.py`.
