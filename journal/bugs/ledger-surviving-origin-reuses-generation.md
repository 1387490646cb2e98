# A surviving origin signed the generation of a lost second origin again

- **Found by:** the model tester `ledger`.
- **Symptom:** A second origin published, and was lost with the trackers. The first origin acknowledged the same generation with other content.
- **Cause:** The number clock did not raise the generation of an origin that had kept running, although that origin knows only its own heads.
- **Fix:** The exemption is removed. Cost: the generation also jumps after a restart of the only voter, or of a majority, beside a running origin.
- **Test:** `e2e/scenarios/recovery/surviving-origin-never-reuses-generation.py`
