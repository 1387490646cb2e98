# The method died under `ulimit -d`

- **Found by:** the model tester `aptuser`.
- **Symptom:** apt failed where stock apt works.
- **Cause:** The launcher checked only `ulimit -v`.
- **Fix:** It checks both limits in one function.
- **Test:** `e2e/scenarios/apt/method-runs-under-data-limit.py`
