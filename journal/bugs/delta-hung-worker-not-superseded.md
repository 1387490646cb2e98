# A hung worker was never superseded

- **Found by:** the model tester `delta`.
- **Symptom:** With `--deltas always`, `get` never ended after a SIGSTOP of the worker.
- **Cause:** Only `auto` had a rule for overdue parts.
- **Fix:** A process that ends no part for 75 s, and for 20 times the cost of its parts, fails the job. A prefetch that gets no processor
  time for that long now downloads the package.
- **Test:** `e2e/scenarios/delta/hung-worker-is-superseded.py`
