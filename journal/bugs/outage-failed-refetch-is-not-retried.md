# A failed refetch was not repeated

- **Found by:** the model tester `outage`.
- **Symptom:** `verify` deleted a corrupt live file while no source answered. The file stayed missing, and a second `verify` exited 0.
- **Cause:** The repair queue dropped each hash after one attempt.
- **Fix:** `RestoreContent` records its failures. They are repeated with a backoff from 5 s to an hour, and by each `verify`, until the file is stored, retired or withdrawn.
- **Cost:** `verify` exits 1 for as long as such a file cannot be fetched.
- **Limit:** The list is in memory and has at most 4,096 hashes. After a restart, the next request fetches the file.
- **Test:** `e2e/scenarios/store/failed-refetch-is-retried.py`.
