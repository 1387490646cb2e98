# A blocked disk got an honest peer banned

- **Found by:** the model tester `transfer`.
- **Symptom:** A ban in about one run of five. Starved processors caused bans too.
- **Cause:** One recent message counted as evidence of withholding. A peer whose reader waited for the disk had not read the answer to its offer, and kept sending messages.
- **Fix:** A peer closes a session whose reader has waited 10 s for the disk. A ban needs messages throughout 25 of the 30 s without a piece, which neither that peer nor delayed messages produce.
- **Failed attempts:** Counting only offers as evidence. A withholding peer makes none once other sources have completed the download, so the fault `peer/withhold-pieces` caused no ban.
- **Test:** `e2e/scenarios/network/blocked-disk-bans-no-honest-peer.py`, `TestOnlyANeighborThatStaysActiveWithoutPiecesIsBanned`.
