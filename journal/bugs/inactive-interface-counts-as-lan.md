# The subnet of an inactive interface counted as the LAN

- **Found by:** the model tester `break-store`.
- **Symptom:** With `sharing = "lan"`, a peer uploaded to a routed host with an address in that subnet.
- **Cause:** The list of addresses ignored the interfaces' flags.
- **Fix:** It omits interfaces that are down.
- **Cost:** One more netlink dump, and one for each such interface, at most five times a second.
- **Test:** `inactive-interface-is-no-lan.py`
