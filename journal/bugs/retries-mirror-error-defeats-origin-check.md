# One mirror error defeated the origin check

- **Found by:** the model tester `retries`.
- **Symptom:** With the origin down, one 503 of a lagging mirror gave apt lists whose packages no server had.
- **Cause:** The method asked the peer again after the mirror's first failure.
- **Fix:** The gateway marks that refusal, and the method first uses the list's other mirrors and apt's retries. With a dead mirror, the update takes that much longer.
- **Test:** `e2e/scenarios/apt/origin-check-survives-mirror-error.py`.
