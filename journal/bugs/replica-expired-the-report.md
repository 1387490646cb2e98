# A replica could erase the report

- **Found by:** the model tester `break-copies`.
- **Symptom:** An intact origin's report fell to 0.
- **Cause:** The merge accepted 20,000 future hours, which expired the real ones.
- **Fix:** It ignores hours more than a day ahead of the origin's clock.
- **Cost:** A rebuilt origin whose clock is over a day behind loses the later hours. **Still open** (`--inflated`): a lying replica can add a past hour, or replace one by one with more bytes. A merge only at a new origin would lose data: an origin that was restored with its account looks intact, and needs that merge.
- **Test:** `replica-cannot-replace-report.py`.
