# A late undo leaves the delta withdrawn

- **Found by:** an earlier lead, which the model fixer `repair` reproduced.
- **Symptom:** After `withdraw --undo` of a package past its retention, the delta's hash stayed in the roster, and the next publish added the package without that delta.
- **Cause:** Only the catalog's records link a delta to its package, and they end with the retention.
- **Fix:** Before a collection prunes records, it saves the deltas of each withdrawn package in `withdrawn-deltas.json`, which `--undo` reads. A publish ends no withdrawal itself, because the operator may have withdrawn the delta on purpose.
- **Cost:** One more file in the origin's state directory. An origin that lost it with its retired files, could not write it, or pruned the records under 0.2.0, still needs the delta's hash in `--undo`.
- **Test:** `e2e/scenarios/delta/late-undo-restores-delta.py`.
