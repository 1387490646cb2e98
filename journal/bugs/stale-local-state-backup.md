# The backup of `peer.json` lacked fields

- **Found by:** the model testers `history` and `fleet`.
- **Symptom:** After damage, live packages of another architecture were deleted, and the monthly upload count restarted.
- **Cause:** The backup was written only for a change of the hold or the served generations.
- **Fix:** Every update writes both files.
- **Cost:** A second synced write for each update.
- **Test:** `live-file-of-unloaded-section-is-kept.py`, `upload-count-survives-damaged-state.py`
