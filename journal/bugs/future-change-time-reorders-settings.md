# One change under a clock that was ahead reordered all later ones

- **Found by:** the model tester `rotation`, from reading.
- **Symptom:** A restored origin's withdrawal lost to an earlier undo that it had missed.
- **Cause:** Each change time exceeded every recorded one, so after one future time all were counters.
- **Fix:** A change time exceeds only that of the same setting. The setting that was changed under the wrong clock stays a counter.
- **Test:** `TestChangeWithAFutureTimeDoesNotReorderOtherSettings`.
