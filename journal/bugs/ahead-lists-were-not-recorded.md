# `apt disable` kept lists that were ahead

- **Found by:** the model tester `client`.
- **Symptom:** Upgrades got 404 after `apt disable`.
- **Cause:** The hold's path wrote no record, a portal's page deleted one, and a running update could commit later (`apt/disable-during-update-leaves-usable-lists.py`).
- **Fix:** One function delivers and records. Only the same suite ends a record. `apt disable` takes the lock of the lists.
- **Cost:** `apt disable` waits up to 10 minutes for a running update.
- **Test:** `e2e/scenarios/apt/disable-deletes-every-ahead-list.py`
