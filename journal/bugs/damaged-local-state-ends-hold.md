# A flipped bit in `peer.json` ended the hold

- **Found by:** the model tester `store`.
- **Symptom:** The peer advanced and evicted a served file.
- **Cause:** A damaged file was replaced with defaults.
- **Fix:** `peer.json.backup` has the same hold and served generation.
- **Cost:** One more durable write per served generation.
- **Test:** `e2e/scenarios/withdrawal/hold-survives-damaged-local-state.py`, `TestLocalStateIsReadExactlyAfterDamage`.
