# After an upgrade, `dpkg-reconfigure` reverted later edits

- **Found by:** the model tester `fallback`.
- **Symptom:** An edited `sharing = "off"` became the answer of the first installation again, and a preseeded default was ignored.
- **Cause:** The previous fix recorded the defaults as applied.
- **Fix:** An upgrade records the effective values. One case stays ambiguous: a non-default answer that differs from a file edited before the upgrade counts as preseeded.
- **Test:** `e2e/scenarios/packaging/reconfigure-applies-default-answer.py`
