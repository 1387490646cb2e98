# The replicas kept serving the late delta of a withdrawn package

- **Found by:** a model tester.
- **Symptom:** It needed an origin on an empty disk, a restart of all trackers, and a withdrawal before the delta was built again.
- **Cause:** No node could link the delta to its package any more.
- **Fix:** The first manifest of an origin ends the pins of the late deltas that it does not list. A replica refuses an unpinned late delta while any withdrawn package has a pending entry. A record of the links at the replicas was not built: it would add a durable write to each late delta.
- **Cost:** In that state the replicas also refuse the late deltas of other packages, until the origin has built them again. A replica that has not heard from the new origin keeps its pins.
- **Test:** `delta/rebuilt-origin-withdraws-late-delta.py --restarted-trackers`
