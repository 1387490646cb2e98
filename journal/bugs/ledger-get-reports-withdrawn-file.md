# `get` reported a withdrawn file as complete

- **Found by:** the model tester `ledger`.
- **Symptom:** It exited 0 just after a start, or with a blocked disk.
- **Cause:** Only the gateway waited for missed withdrawals and read the roster.
- **Fix:** `get` does both, and the store never reports withdrawn content as complete. **Cost:** after a start, `get` of a mutable path needs a source's answer.
- **Test:** `e2e/scenarios/withdrawal/get-refuses-withdrawn-file.py`
