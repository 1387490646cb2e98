# A jump of the generation made earlier releases' peers delete all retired files

- **Found by:** the model tester `sysadmin`.
- **Symptom:** After the upgrade of a swarm with one voter, or a power failure, a mirror of 0.2.0 answered 404 for packages that were retired one publish earlier.
- **Cause:** The number clock cannot tell a restart from a snapshot, and raised the generation. Earlier peers compute retention by subtracting generation numbers.
- **Fix:** Peers tell trackers that they count generations. For 30 days after its own upgrade or another peer's connection to a tracker, the origin raises only piece numbers. A joint restore in that time can repeat a generation, as in those releases, and raises the alert. Never jumping was rejected, because it keeps that bug permanently. So was a jump only for copied disks, because a snapshot looks like a restart.
- **Test:** `e2e/scenarios/recovery/upgrade-keeps-retired-files.py`, `TestLegacyPeersAreKnownAfterAConnection`
