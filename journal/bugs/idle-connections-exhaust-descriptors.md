# Idle connections used all of the origin's descriptors

- **Found by:** the model tester `limits`.
- **Symptom:** With a limit of 1,024 open files, 1,100 idle clients stopped downloads and publishes for 2 minutes.
- **Cause:** The limit of 8,192 connections ignored `RLIMIT_NOFILE`.
- **Fix:** The content server takes the gateway's rule: a quarter of the descriptors. One address gets at most half of those.
- **Cost:** Below 32,768 open files, idle connections are replaced earlier. The limit of 4,096 sessions still ignores `RLIMIT_NOFILE`.
- **Test:** `network/origin-stays-within-descriptor-limit.py`.
