# Servers counted without a retained file

- **Found by:** the model tester `core`.
- **Symptom:** A publish reported two copies without a warning, although no running server had a retained file. A rebuilt origin counted before it had the replicas' files.
- **Cause:** The origin always counted, and a replica was excused from whatever the origin lacked.
- **Fix:** The origin checks its files and asks the replicas for the missing ones. A server counts only with everything that a reachable one has. The rest is a warning.
- **Cost:** A rebuilt origin that is needed for the majority first fetches the retained files.
- **Test:** `replica-without-file-is-not-counted.py`, `internal/replication/check_test.go`.
