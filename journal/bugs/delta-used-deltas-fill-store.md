# Used deltas filled the store

- **Found by:** the model tester `delta`.
- **Symptom:** Packages that fit were refused.
- **Cause:** Deltas are live files, and so were protected.
- **Fix:** A delta that only a rebuild needs is stored like a relayed file: uploaded, never reported complete, and evictable. The first fix made it an ordinary file after a crash, which filled the store again; a marker file now keeps that state. **Cost:** one directory sync for each deleted delta.
- **Test:** `e2e/scenarios/delta/used-deltas-are-deleted.py` (also `--crash`), `TestPersistedBlobStaysRelayedAfterACrashUntilItIsRequested`
