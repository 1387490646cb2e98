# Idle workers had no limit

- **Found by:** the model tester `delta`.
- **Symptom:** About 360 workers used 1.7 GB on two cores.
- **Cause:** A worker lived until its package was complete, even after its parts had failed.
- **Fix:** A process stops when the plan has no further part for it. The script now sees 3 workers and 12 MB.
- **Test:** `e2e/scenarios/delta/idle-workers-are-bounded.py`
