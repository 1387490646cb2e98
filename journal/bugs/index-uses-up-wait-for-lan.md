# An installation right after its update did not wait for the LAN

- **Found by:** `e2e/scenarios/network/lan-holder-spares-mirror.py --slow-mirror`, which failed in 4 of 10 runs.
- **Symptom:** With `sharing = "lan"`, the mirror sent up to 33% of the packages that two neighbors had.
- **Cause:** Downloads within 0.3 s of the last piece belong to the same upgrade. The indexes had then had its only [probe and wait](user-lan-holder-is-unused.md), so the first packages used their leases at once.
- **Fix:** An upgrade's first package has a probe and a wait of its own.
- **Cost:** Such an installation starts its mirror requests 0.15 s later, as others do. A second installation within 0.3 s of the first still has no wait of its own.
- **Test:** `TestPackageThatFollowsAnIndexWaitsForTheLAN`
