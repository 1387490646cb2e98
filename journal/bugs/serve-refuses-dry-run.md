# `serve` refused `publish --dry-run --explain-deltas`

- **Found by:** the model tester `user`.
- **Symptom:** Nothing explained a missing delta there.
- **Cause:** It refused every `publish`.
- **Fix:** It accepts a dry run of its own copy.
- **Cost:** None.
- **Test:** `serve/dry-run-explains-missing-delta.py`.
