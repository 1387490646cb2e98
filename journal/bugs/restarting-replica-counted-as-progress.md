# A replica that kept restarting kept a publish waiting

- **Found by:** the model tester `core2`.
- **Symptom:** A required replica lacked the space and restarted every 10 s. `publish` still ran after 90 s.
- **Cause:** Each new instance reset the count of failures, and was progress itself.
- **Fix:** A restart counts as a failure, until a batch is stored or another operation begins.
- **Cost:** A publish can fail after 20 s if a required replica restarts twice and stores nothing in between.
- **Test:** `publish-fails-beside-restarting-replica.py`.
