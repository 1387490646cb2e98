# Long round trips caused duplicate pieces

- **Found by:** a model tester, from the leads of the run with 20,000 peers.
- **Symptom:** At a round trip of 1 s, a peer received up to 1.25 times a file of 1 MB.
- **Cause:** An accepted piece expired after 1.5 s on any path. Senders also took a longer route to an idle neighbor for a queue, and fell to 8 KiB/s.
- **Fix:** The timeout follows the nearest neighbor's round trip, and such a path loses its delay base. See [long-paths.md](../long-paths.md).
- **Cost:** If every neighbor is far, a lost piece waits up to 8 s for a second source.
- **Test:** `e2e/scenarios/transfer/long-round-trip-causes-few-duplicates.py`, `TestOnlyTheNearestNeighborExtendsTheInboundTimeout`, `TestLongerRouteOfAReferencePathIsNoQueue`, `TestProbeBehindTheCongestionWindowOfALongPathIsNoSample`.
