# A replica neither verified nor used an export that was ahead of its state

- **Found by:** a [lead](../leads-of-store-and-deltas.md) from reading the code; the script reproduced it.
- **Symptom:** After the state directory was restored while no server answered, `verify` passed an export with a corrupt file. With an intact export, `status` stayed on the restored generation.
- **Cause:** The export was checked only against the catalog, and skipped if that had another generation. A switch linked files back from the export only after it had downloaded the index.
- **Fix:** `verify` and the scrub check such an export against its own signed snapshots and retired lists, and delete a file only after a hash mismatch. `verify` then exits 1, because it cannot replace the file. A switch links each index object from the export before it asks the network.
- **Cost:** That verification reads the whole tree without pauses, and fails if the tree lacks a snapshot or a retired list. It does not count missing files.
- **Test:** `e2e/scenarios/export/export-ahead-of-restored-state-does-not-regress.py`, also with `--bit-rot`.
