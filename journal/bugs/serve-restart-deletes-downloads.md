# A failed first check deleted the downloads of the previous process

- **Found by:** the model tester `operator`.
- **Symptom:** 20 of 20 complete packages were downloaded again.
- **Cause:** A failed attempt counted as a complete list of the needed files.
- **Fix:** Objects that had no record at the start stay until every suite has listed its files.
- **Cost:** While a suite stays unreachable, they keep their space.
- **Test:** `serve/restarted-serve-keeps-downloaded-packages.py`.
