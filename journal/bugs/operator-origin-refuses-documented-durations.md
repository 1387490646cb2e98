# The origin refused documented durations

- **Found by:** the model tester `operator`.
- **Symptom:** `scrub-interval = "7 days"` stopped the origin.
- **Cause:** Two flags used Go's duration parser.
- **Fix:** Both use `config.Duration`.
- **Test:** `e2e/scenarios/operator-origin-refuses-documented-durations.py`
