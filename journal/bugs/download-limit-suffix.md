# `Dl-Limit "200k"` was ignored

- **Found by:** the model tester `client`.
- **Symptom:** The download had no limit.
- **Cause:** apt reads the leading number, and pkgswarm rejected the whole value.
- **Fix:** pkgswarm reads the leading number.
- **Cost:** None.
- **Test:** `e2e/scenarios/apt/download-limit-accepts-suffix.py`.
