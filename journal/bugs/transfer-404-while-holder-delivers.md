# 404 while a holder delivered

- **Found by:** the model tester `transfer`.
- **Symptom:** Pipelined retired files failed.
- **Cause:** The timer of 10 s ran while a file waited for its turn at the holder.
- **Fix:** Pieces from peers extend the deadline of a package with holders, and its expiry gives 503.
- **Test:** `e2e/scenarios/transfer/delivering-holder-prevents-404.py`.
