# A refusal by the voters' clocks named the wrong cause

- **Found by:** the model tester `dates`.
- **Symptom:** With three voters two minutes behind, `publish --keyring` called the current `Date` a future one.
- **Cause:** The check used the median time, and its message named no clock.
- **Fix:** The message gives the voters' and the origin's time.
- **Cost:** The refusal stays until the clocks are corrected or reach the `Date`. The origin cannot distinguish this case from its own clock being ahead, where apt rejects the suite.
- **Test:** `e2e/scenarios/publish/current-date-is-accepted-despite-voter-clocks.py`.
