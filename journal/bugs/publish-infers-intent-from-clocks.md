# A publish inferred from clocks that an older Date was intended

- **Symptom:** When all servers' clocks stepped back two days, `publish` exited 0 for a suite that apt ignores. Without `--keyring` it also exited 0 for an expired suite, which fails every `apt update`.
- **Cause:** An older `Date` was accepted if the published one lay over 24 hours ahead of the origin's and the voters' clocks. That describes a corrected clock and a newly wrong one equally well.
- **Fix:** Both are refused unless `--allow-older-date` or `--allow-expired` names the suite. The comparison of two dates reads no clock. The flags take a suite, so that one frozen suite in a daily job does not hide the expiry of another.
- **What failed:** Judging the warning for a future `Date` by the earlier of the two clocks warned on each publish of an origin whose clock was behind. The warning follows the majority; refusals hold at both times.
- **Tests:** `e2e/scenarios/publish/older-date-is-refused-after-clock-step.py`, `clock-correction-is-accepted.py`, `internal/origin/policy`.
