# A rotation after a restore lost a withdrawal

- **Found by:** the model tester `rotation`.
- **Symptom:** The origin and a peer served a withdrawn file again, although a running peer or the archive had the withdrawal.
- **Cause:** The release asked only trackers and mirrors, once. Afterward every node drops the rosters of an earlier certificate.
- **Fix:** The release also reads the archive, and waits until a tracker has heard from its peers. A publish takes the withdrawals of an earlier key from the archive, for an origin that did not know its path. The first start after a restart of all trackers takes up to 6 s longer.
- **Open:** A withdrawal that only a stopped peer has is lost (`--stopped-peer`). The restored servers cannot tell its roster from one that the revoked key signs later, so accepting it would let that key withdraw files forever. The peer alone could keep refusing the file, but would then keep a thief's withdrawals too; that was not tried. Changes other than withdrawals are lost if only an archive with an unknown path has them.
- **Test:** `e2e/scenarios/rotation-after-joint-restore-loses-withdrawal.py` and its variants, `TestRevokedRosterWithFutureChangeTimesRevertsNoLaterUndo`.
