# A replica never retried a failed index object or delta

- **Found by:** the model tester `store`.
- **Symptom:** Its export lacked the file until the next generation.
- **Cause:** Those files are optional, and their failure was only logged.
- **Fix:** They are fetched again with backoff, and exported.
- **Test:** `e2e/scenarios/export/exporting-peer-stores-index-object.py`
