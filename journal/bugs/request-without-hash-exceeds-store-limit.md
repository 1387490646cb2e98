# A local user could fill the disk

- **Found by:** the model tester `guards`.
- **Symptom:** Requests under `/-/apt/` without `sha256` stored packages beyond both limits.
- **Cause:** Every such path was taken for a release file, which may exceed them.
- **Fix:** Only `InRelease` and `Release` are.
- **Cost:** None.
- **Test:** `local-user-cannot-exceed-store-limit.py`
