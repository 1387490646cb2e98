# A wrong clock at the origin let an older `Date` be published

- **Found by:** the model tester `swarm`.
- **Symptom:** After the origin's clock stepped back two days, `publish` accepted an older suite without a warning. After a step forward, it did not report a future `Date`.
- **Cause:** Both checks used the local clock alone, so the right published `Date` looked like a future one that was being corrected.
- **Fix:** A correction also needs the published `Date` to be a day ahead of the median of the origin's and the voters' clocks. The other date checks use that median if a majority agrees on it and the local clock is over a minute off.
- **Second attempt, undone:** If the voters have the same error, or report no time as in 0.2.0, the older `Date` is still accepted. The model fixer `signer` added the publish log as evidence: a clock that is less than a day before a logged publish has stepped back. The model tester `calendar` showed that this refused the right `Date` after one wrong clock was corrected, which leaves apt with a suite that it rejects. The old bug needs most clocks to be wrong, and apt then only ignores the suite, as if it had been refused. The attempt also missed a step back into a day without a publish.
- **Open:** `--all-clocks` is an expected failure. An accepted older `Date` gives a warning.
- **Test:** `e2e/scenarios/publish/older-date-is-refused-after-clock-step.py`, also with `--ahead` and `--all-clocks`; `e2e/scenarios/publish/clock-correction-is-accepted.py`.
