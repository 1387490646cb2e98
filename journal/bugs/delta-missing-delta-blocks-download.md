# A missing delta blocked its package

- **Found by:** the model tester `delta`.
- **Symptom:** The response was aborted after 101 s while another download ran.
- **Cause:** The planner measured a stall over all downloads.
- **Fix:** A package that blocks a reader has its own stall timer. That alone did not pass the script: the fallback then starved behind the
  other download, until the scheduler gave each download its own deadline.
- **Test:** `e2e/scenarios/delta/missing-delta-does-not-block-download.py`
