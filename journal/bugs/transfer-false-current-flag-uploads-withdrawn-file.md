# A neighbor's claim released a withdrawn file

- **Found by:** the model tester `transfer`. One run of `TestReturningPeerAppliesAWithdrawalBeforeItUploads` on a loaded host also uploaded the file.
- **Symptom:** A restarted peer uploaded a file that was withdrawn while it was stopped.
- **Cause:** If no server answered within 5 s of the start, a neighbor with the same state and `is_state_current` ended the pause of uploads. An honest neighbor sets that field from its own first answer on, however much it has missed since. The log of the failed test fits this: the restarted peer never learned the mirror's state. A mirror with an older head ended the pause too.
- **Fix:** Only a tracker, or a server that has the peer's newest head, ends the pause.
- **Failed attempts:** Ignoring the field altogether. A new peer on a LAN without servers then refused mutable paths (`TestPeersOnOneLANFindEachOtherWithoutAnyServer`).
- **Cost:** A peer that had reached only neighbors since its start did not upload. `network-restarted-lan-peer-uploads-nothing` exempts LAN and past neighbors from the fix.
- **Test:** `e2e/scenarios/withdrawal/false-current-flag-gets-no-withdrawn-file.py`, `TestNeitherANeighborNorAStaleMirrorMakesThePeerCurrent`.
