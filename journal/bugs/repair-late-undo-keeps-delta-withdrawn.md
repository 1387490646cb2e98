# A late undo leaves the delta withdrawn

- **Found by:** an earlier lead, which the model fixer `repair` reproduced.
- **Symptom:** After `withdraw --undo` of a package past its retention, the delta's hash stayed in the roster, and the next publish added the package without that delta.
- **Cause:** Only the catalog's records link a delta to its package, and they end with the retention.
- **Open:** No fix was tried. A publish cannot end the withdrawal of a delta that it has built again, because the operator may have withdrawn that delta itself. Telling the two apart needs a new field in the roster. `withdraw --undo` also takes the delta's hash.
- **Test:** `e2e/scenarios/repair-late-undo-keeps-delta-withdrawn.py`, an expected failure.
