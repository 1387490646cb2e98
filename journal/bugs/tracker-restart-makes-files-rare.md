# Without complete counts of holders, every file was rare

- **Found by:** the simulator, and a run of 20,000 peers.
- **Symptom:** A restart of all trackers sent 60% of a constructed demand from the mirrors. With a downtime, fast storms took 7 times their server bytes.
- **Cause:** A missing or recovering tracker counts too few holders, and rare files take spare mirror capacity at once.
- **Fix:** The scheduler [samples its neighbors](../tracker-outage.md) meanwhile.
- **Cost:** In a swarm of 32 or more, a rare file then starts at the mirrors after 0.6 s, or gets the longer limit of P7 if a neighbor offers it.
- **Test:** `internal/testing/simulator/trackerrestart_test.go`, `TestOfferOfANeighborMakesAFileCommonOnlyWithoutCompleteCounts`
