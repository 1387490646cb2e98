# A held replica that linked its tree again hid an undo

- **Found by:** the model tester `headless`.
- **Symptom:** After a rotation, a withdrawal, an undo and the loss of the tree, a peer that reached only this mirror answered 404 for the package (R1, R9).
- **Cause:** Only `.pkgswarm/state` recorded that the export had shown the later certificate. Without it the replica exported the previous key's state, which that peer ignores.
- **Fix:** `export-state.roster` in the state directory keeps the last exported state without a head.
- **Cost:** One more file, written only by an export that shows no head.
- **Test:** `e2e/scenarios/export/relinked-export-shows-undo.py`.
