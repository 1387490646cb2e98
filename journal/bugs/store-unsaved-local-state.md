# An update of `peer.json` could succeed without a write

- **Found by:** the model tester `store`.
- **Symptom:** After a failed write, an update that changed nothing in memory returned success.
- **Cause:** It was compared with the state in memory, which the file no longer matched.
- **Fix:** After a failed write, the next durable update always writes.
- **Test:** `TestUpdateSavesAChangeThatOnlyTookEffectInMemory` in `internal/peer/localstate`
