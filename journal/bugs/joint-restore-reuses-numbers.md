# An origin and voters that were restored together reused numbers

- **Found by:** the model testers `operator` and `publish`; the documents listed it as an exception.
- **Symptom:** With the newest head unreachable, the next publish gave its generation and piece numbers to other bytes. A returning peer's higher generation then replaced the acknowledged one, mostly without an alert.
- **Cause:** Uniqueness rested on stored votes alone, and a backup looks like an intact disk. The 6 s wait missed a peer that had not noticed the outage.
- **Fix:** A clock bounds the numbers (`index/numberclock.go`, `origin/numbers.go`). No head is signed before its time, and after a joint start of voters the next one continues at the current time, so it also outranks every lost head. A linear clock was rejected: an epoch allows 1,000 pieces per second, so a first publish of 90 GB would wait 90 minutes. Costs: such a start makes the generation jump, and the next publish may wait for the clock. While peers of earlier releases remain, [only piece numbers jump](sysadmin-upgrade-expires-retired-files.md). Two cases have no fix by this means: a restored clock makes both runs identical, and a file system snapshot from before the first publish cannot be told from a new swarm, whose first generation is 1. The second gets new piece numbers and raises the alert.
- **Test:** `e2e/scenarios/recovery/restore-never-reuses-numbers.py`, `operator-snapshot-revert-misses-running-peer.py`, `publish-known-voter-backups-lose-head.py`, `operator-fork-without-alert.py`; `TestOnlyVotersThatRestartedTogetherMayBeRestored`, `TestHeadIsSignedOnlyOnceTheClockHasPassedItsNumbers`
