# A thief's package or Date blocked the recovery

- **Found by:** the model tester `operator`.
- **Symptom:** The publish after `rotate-key --stolen` was refused.
- **Cause:** Its checks trusted the thief's generation.
- **Fix:** The first publish of an epoch is not compared with published packages or dates. It therefore also accepts such a mistake of the operator.
- **Test:** `e2e/scenarios/recovery/forged-package-does-not-block-recovery.py`.
