# A blocked read made `remove-replica` hang

- **Found by:** the model tester `break-copies`.
- **Symptom:** The command had not ended after 100 s.
- **Cause:** The origin's verification had no deadline.
- **Fix:** It is abandoned after 30 s without a hashed byte, also in `publish --verify`.
- **Cost:** An atomic addition for each read of a verification.
- **Test:** `blocked-read-ends-removal-of-replica.py`.
