# One slow receiver slowed a sender's other receivers

- **Found by:** a model tester, from the leads of the run with 20,000 peers.
- **Symptom:** Beside a receiver with a downlink of 4 Mbit/s, a download of 20 MB took over 23 s instead of 2 s, from the origin and from a peer.
- **Cause:** A path got its delay base only on an idle uplink. The first receiver kept the uplink busy, so it was the only path with samples, and its queue passed for the uplink's.
- **Fix:** A short pause lets further subscribers measure a base. [receiver-queues.md](../receiver-queues.md) has the rules and the alternatives.
- **Cost:** See that entry.
- **Test:** `e2e/scenarios/transfer/slow-receiver-does-not-slow-others.py`, `TestSlowReceiversDoNotSlowAnotherReceiver`.
