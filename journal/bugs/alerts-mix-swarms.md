# The example alerts mixed two swarms

- **Found by:** the model tester `assumptions`.
- **Symptom:** One swarm's trackers always counted as behind, and one hid the other's missing publishes.
- **Cause:** `max` and `sum` spanned all jobs.
- **Fix:** They group by job.
- **Cost:** Each swarm needs one job for all of its trackers.
- **Test:** `alerts-keep-swarms-apart.py`
