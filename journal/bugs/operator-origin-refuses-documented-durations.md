# The origin refused documented durations

- **Found by:** the model tester `operator`.
- **Symptom:** `scrub-interval = "7 days"` stopped the origin.
- **Cause:** Two flags used Go's duration parser.
- **Fix:** Both use `config.Duration`.
- **Test:** `e2e/scenarios/cli/origin-accepts-documented-durations.py`
