# A partial file outlived its retention

- **Found by:** the model tester `aging`.
- **Symptom:** It was still stored 100 generations after its retirement.
- **Cause:** Collection read only complete blobs.
- **Fix:** Collection also deletes the partial files of content that the catalog no longer lists.
- **Test:** `e2e/scenarios/store/partial-file-expires.py`
