# A withdrawn package stayed among the preserved files

- **Found by:** the model tester `snapshot`.
- **Symptom:** `.pkgswarm-preserved-NAME` kept the content after the withdrawal.
- **Cause:** Withdrawals applied only to the exported and spare trees.
- **Fix:** Withdrawn content is not preserved, and the peer deletes it from that directory by hash. **Cost:** while withdrawals exist, each start and each roster change reads the directory.
- **Test:** `e2e/scenarios/export/withdrawn-file-leaves-preserved-directory.py`
