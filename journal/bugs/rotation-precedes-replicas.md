# A rotation after a joint restore did not wait for the replicas

- **Found by:** a model's review of the recovery guide, whose procedure 4 did not start the replicas.
- **Symptom:** The origin and the trackers were restored, and the origin started after `rotate-key --stolen` while the replicas were down. A package that was published and retired after the backup answered 404, although both replicas had it.
- **Cause:** The release of a new key waited only for the voters. It replaces the previous key's head on every node, so the replicas could not return theirs later.
- **Fix:** Unless a majority of the voters is known to have lost no vote, the release waits for as many replicas as a publish needs. That delays no publish. A recovery from a theft does not wait, because it ignores those heads. `--discard-missed-generations` lets the operator reach `roster remove-replica` if the replicas are lost.
- **Wrong guess:** That any 503 means a replica without a state. A replica that has just started withholds its state with 503 too, so that answer now has `Retry-After`, and does not count.
- **Not chosen:** Waiting for enough replicas to intersect every majority. With two replicas that is both, so one failed replica would block a rotation after each power failure. Without a rotation, a publish does not wait for it either.
- **Test:** `e2e/scenarios/recovery/rotation-after-joint-restore-keeps-retired-files.py --late-replicas --lost-replicas`, `TestReleaseWaitsForAMajorityOfCopiesOnlyIfTheVotersMayBeRestored`.
