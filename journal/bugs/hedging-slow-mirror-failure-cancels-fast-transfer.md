# A slow mirror's failure canceled the hedged transfer

- **Found by:** the model tester `hedging`.
- **Symptom:** The healthy mirror sent 5.4 MB for a file of 3 MB.
- **Cause:** In 90d2c1a every end of the primary transfer canceled the hedged one.
- **Fix:** After a failure of the mirror, a hedged transfer that is reading its body continues, and its bytes count as progress.
- **Test:** `e2e/scenarios/transfer/slow-mirror-failure-keeps-fast-transfer.py`, `TestHedgedTransferSurvivesTheFailureOfThePrimaryOne`.
