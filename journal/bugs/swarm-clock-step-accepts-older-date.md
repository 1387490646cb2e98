# A wrong clock at the origin let an older `Date` be published

- **Found by:** the model tester `swarm`.
- **Symptom:** After the origin's clock stepped back two days, `publish` accepted an older suite without a warning. After a step forward, it did not report a future `Date`.
- **Cause:** Both checks used the local clock alone, so the right published `Date` looked like a future one that was being corrected.
- **Fix:** A correction also needs the published `Date` to be a day ahead of the median of the origin's and the voters' clocks. The other date checks use that median if a majority agrees on it and the local clock is over a minute off.
- **Open:** If the voters have the same error, or report no time as in 0.2.0, the older `Date` is accepted (`--all-clocks`, an expected failure). The origin then sees the same as after the correction of clocks that were ahead, where a refusal would block every publish until the wrong `Date`.
- **Test:** `e2e/scenarios/swarm-clock-step-accepts-older-date.py`, also with `--ahead`.
