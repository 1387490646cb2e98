# Removing unreachable replicas took minutes

- **Found by:** the model tester `core`.
- **Symptom:** On a rebuilt origin that lacked 16,000 files, `remove-replica` ran for over 120 s.
- **Cause:** It requested each missing file from replicas whose heartbeats had failed.
- **Fix:** It asks the replicas that answer which files they have, and fetches only while one of those answers. It takes 11 s.
- **Cost:** None.
- **Test:** `unreachable-replicas-are-removed-promptly.py`.
