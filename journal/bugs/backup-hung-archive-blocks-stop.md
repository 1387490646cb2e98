# A hung archive mount kept the origin from stopping

- **Found by:** the model tester `backup`.
- **Symptom:** An idle origin ignored SIGTERM while its archive's file system hung.
- **Cause:** The origin waited for the loop of 9738e0d, which was blocked in a read of the archive.
- **Fix:** The loop abandons that read when the origin stops.
- **Test:** `e2e/scenarios/publish/origin-stops-despite-hung-archive.py`.
