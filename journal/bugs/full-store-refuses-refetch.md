# A full store could not fetch a corrupt file again

- **Found by:** the model tester `break-store`.
- **Symptom:** `verify` deleted a live package, and failed.
- **Cause:** The refetch was admitted like a new package.
- **Fix:** It may exceed the limit, as an index may.
- **Cost:** None.
- **Test:** `full-store-refetches-corrupt-file.py`
