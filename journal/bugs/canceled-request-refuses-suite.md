# One client's cancellation gave others 503

- **Found by:** the model testers `client`, `review`.
- **Symptom:** A suite's indexes were refused for 10 minutes.
- **Cause:** A canceled request for a release file counted as a refusal.
- **Fix:** A disconnect records nothing. A stall still does.
- **Cost:** None.
- **Test:** `e2e/scenarios/apt/canceled-request-keeps-suite-available.py`,
  `e2e/scenarios/apt/canceled-update-does-not-fail-other-client.py`.
