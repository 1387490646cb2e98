# The export had earlier content at a path

- **Found by:** the model testers `store` and `review`.
- **Symptom:** A path showed its oldest retired content, also in place of a missing live one.
- **Cause:** The first record of a path that was stored won.
- **Fix:** The export uses the one record per path that the gateway uses (`catalog.Reader.NewestRecords`).
- **Test:** `e2e/scenarios/export/retired-path-has-newest-content.py`, `e2e/scenarios/export/live-path-has-current-content.py`
