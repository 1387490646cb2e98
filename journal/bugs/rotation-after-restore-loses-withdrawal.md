# A rotation after a restore lost a withdrawal

- **Found by:** the model tester `rotation`.
- **Symptom:** The origin and a peer served a withdrawn file again, although a running peer or the archive had the withdrawal.
- **Cause:** The release asked only trackers and mirrors, once. Afterward every node drops the rosters of an earlier certificate.
- **Fix:** The release also reads the archive, and waits until a tracker has heard from its peers. A publish takes the withdrawals of an earlier key from the archive, for an origin that did not know its path. The first start after a restart of all trackers takes up to 6 s longer.
- **Open:** A withdrawal that only a stopped peer has is lost (`--stopped-peer`). Changes other than withdrawals are lost if only an archive with an unknown path has them.
- **Failed attempts:** Two prototypes were run. In the first, a peer kept the withdrawals that it had accepted before it saw the new certificate. It refused the file, but the origin served it. In the second, nodes also passed that roster to the origin, and `--stopped-peer` passed. Both fail `e2e/scenarios/recovery/revoked-key-cannot-withdraw.py`, in which the revoked key signs a withdrawal after the rotation. With the first, that peer refuses a genuine package, and the origin shows no withdrawal. With the second, the origin refuses it too, so a thief could block any update.
- **Why no fix exists:** In both scripts a peer returns with a roster of the previous key that no server remembers, and the signer chooses its change times. Nothing tells the two rosters apart, so keeping the one ends the revocation of the other. The operator can repeat a lost withdrawal, but has no remedy against a key that outlives its revocation.
- **Test:** `e2e/scenarios/recovery/rotation-after-joint-restore-keeps-withdrawal.py` and its variants, `TestRevokedRosterWithFutureChangeTimesRevertsNoLaterUndo`.
