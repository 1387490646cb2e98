# One pause made a fast link rebuild everything

- **Found by:** the model tester `delta`.
- **Symptom:** An upgrade took 13 s, against 1.5 s with stock apt.
- **Cause:** The pause counted as the link's rate, and the idle link was not measured again.
- **Fix:** The estimator discards one pause a minute once bytes arrive again. The upgrade takes 2.2 s.
- **Test:** `e2e/scenarios/delta/one-slow-response-does-not-select-rebuild.py`
