# Only servers supplied retired lists

- **Found by:** the model tester `aging`.
- **Symptom:** A peer that joined while the origin was down answered 404 for a retired package that its neighbor had.
- **Cause:** A peer that follows by index deltas never fetches a retired list, and regenerated only snapshots.
- **Fix:** After a switch, a peer encodes each new list from its catalog, omitting one generation after another until the hash matches, and offers it if one does. A peer that skipped one of the listed generations cannot.
- **Cost:** One scan of the section and a few compressions for each generation, in the background. Not measured.
- **Test:** `e2e/scenarios/store/retired-list-is-regenerated.py`, `TestFollowerWithALongerRetentionRegeneratesTheRetiredList`
