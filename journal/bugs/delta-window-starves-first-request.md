# The planner's window starved the first response

- **Found by:** the model tester `delta`.
- **Symptom:** The first of twelve pipelined requests was aborted after 101 s.
- **Cause:** The window was filled by delta ratio, and `Prioritize` was dropped for packages with a job.
- **Fix:** A package that blocks a reader needs no room in the window, and its requested pieces are prioritized. The response takes 20 s,
  against 6 s without deltas.
- **Test:** `e2e/scenarios/delta/window-serves-first-request.py`
