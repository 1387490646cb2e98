# A briefly busy origin failed an upgrade

- **Found by:** the model tester `fallback`.
- **Symptom:** apt got the lagging mirror's 404 and did not retry.
- **Cause:** Every failure of the origin was reported as the mirror's permanent one.
- **Fix:** A transient failure of the origin stays transient, and names both errors.
- **Test:** `e2e/scenarios/fallback-busy-origin-fails-upgrade.py`
