# A lowered limit deleted live files

- **Found by:** the model tester `store`.
- **Symptom:** A peer that started with a lower limit after a publish deleted live packages and kept retired ones.
- **Cause:** Before the switch was staged everything was protected, so the store deleted by last use alone.
- **Fix:** It deletes content that is not known to be live first, and live content only if that alone exceeds the limit.
- **Cost:** None.
- **Test:** `e2e/scenarios/store/lowered-limit-keeps-live-files.py`.
