# ICMP errors failed hole punches

- **Found by:** a repeated test ([real-networks.md](../real-networks.md)).
- **Symptom:** Between routers that reject with ICMP errors, about 2% of the punches failed, and most if the round trip was short and the errors had no rate limit.
- **Cause:** Each error ends the dial, but leaves the NAT open. A SYN that arrives before the next dial reaches the listener, whose sequence number the NAT refuses. Each punch had 6 to 300 such gaps.
- **Fix, in part:** The second dial has a TTL of 32 and `IP_MINTTL` 33. Linux compares that with the header that an error quotes, so it ignores the errors, and the dial waits as behind a router that drops.
  One gap remains. A connect request takes at least 40 ms longer than the direct path, so it hits that gap only if both ends start the punch, or one stalls.
- **Still open:** That gap; IPv6, where the kernel checks the error's own header; and kernels that do so for IPv4, as a patch on the netdev list proposes. They behave as before.
- **Rejected:** Filtering the first dial too. Two ends that both start would drop each other's SYNs, and lose a second behind ordinary routers.
  A second punch from ports without a listener would also cover IPv6, but needs a change of the protocol. Neither was built.
- **Cost:** For 4 s after a rejection, a SYN does not cross a path of over 31 hops.
- **Test:** `TestHolePunchBetweenTwoDialsConnectsRoutersThatSendICMPErrors`
