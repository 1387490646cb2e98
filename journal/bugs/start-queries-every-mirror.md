# A start in a large swarm asked every mirror for the state

- **Found by:** a model tester.
- **Symptom:** In a swarm of over 2,000, a restarted peer asked 12 of 12 mirrors instead of 2.
- **Cause:** The first query began before a tracker had reported the swarm's size, and zero counted as small.
- **Fix:** The peer saves the size in its local state. Without a saved one, it asks the sample first, and gives the tracker 0.5 s to report.
- **Cost:** A peer that has never reached a tracker asks the mirrors beyond the sample 0.5 s later.
- **Test:** `TestQueryWaitsForTheTrackersReportOfAnUnknownSwarmSize`, `e2e/scenarios/transfer/start-in-large-swarm-queries-few-mirrors.py`
