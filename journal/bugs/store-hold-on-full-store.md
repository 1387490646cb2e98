# `hold` on a full store saved no snapshot

- **Found by:** the model tester `store`.
- **Symptom:** A lost catalog could then not be rebuilt.
- **Cause:** The snapshot was subject to the store's limits.
- **Fix:** A held head's snapshots may exceed them, as those of a switch do.
- **Test:** `e2e/scenarios/withdrawal/hold-works-on-full-store.py`
