# A peer upgraded just after a theft recovery keeps the forged package (open)

- **Found by:** the model tester `steward`; reproduced by the model fixer `powercut`.
- **Symptom:** A replica followed the recovery publish with 0.2.0 and was then upgraded. One publish later it still served and exported the thief's package as a retired file.
- **Cause:** Rows are revoked only in the switch that enters an epoch, which records `EpochStart`. Release 0.2.0 records none. Its next collection [deletes all earlier retired files](recovery-rotation-expires-files-of-released-replica.md), but the upgrade came first.
- **Untried fix:** Treat a catalog of a later epoch without `EpochStart` and `HistoryStart` as entering that epoch in its next switch. No code was written: the origin shares that path, and a peer whose epoch began long ago would lose the genuine retired paths that the origin no longer lists.
- **Test:** `e2e/scenarios/powercut-upgraded-peer-keeps-forged-file.py` is expected to fail.
