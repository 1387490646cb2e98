# A wrong clock at the origin let an older `Date` be published

- **Found by:** the model tester `swarm`.
- **Symptom:** After the origin's clock stepped back two days, `publish` accepted an older suite without a warning. After a step forward, it did not report a future `Date`.
- **Cause:** Both checks used the local clock alone, so the right published `Date` looked like a future one that was being corrected.
- **Fix:** A correction also needs the published `Date` to be a day ahead of the median of the origin's and the voters' clocks. The other date checks use that median if a majority agrees on it and the local clock is over a minute off.
- **Second fix:** If the voters had the same error, or reported no time as in 0.2.0, the older `Date` was still accepted. The model fixer `signer` added the publish log as evidence. A clock that was a day ahead left a gap in it, and a correction returns into that gap. A clock that is less than a day before a logged publish, or before the whole history, has stepped back. An accepted correction gives a warning.
- **Cost:** A true correction is refused if the swarm was created under the wrong clocks, if all 100 logged publishes were, or if a logged time is less than a day ahead. One publish without a `Date` ends that.
- **Open:** A step back into a day without a logged publish is accepted: the archive paused, or a restore lost the log (`--pause`, an expected failure). That case and `--corrected` give the origin the same inputs and expect opposite results. Refusing both was rejected: after a correction it leaves apt with a suite that it rejects, whereas apt only ignores the older `Date`, with the same effect on clients as a refusal.
- **Test:** `e2e/scenarios/swarm-clock-step-accepts-older-date.py`, also with `--ahead` and `--all-clocks`; `e2e/scenarios/signer-clock-step-after-earlier-publishes.py`.
