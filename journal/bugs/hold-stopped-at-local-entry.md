# A hold stopped at a local entry of a mirror list

- **Found by:** the model tester `client2`.
- **Symptom:** apt kept older lists although the peer had the held ones.
- **Cause:** The `file` method answered "not modified", so apt tried no further entry.
- **Fix:** It fails instead if the list has an http entry.
- **Cost:** None measured.
- **Test:** `e2e/scenarios/withdrawal/hold-reaches-list-with-local-entry.py`
