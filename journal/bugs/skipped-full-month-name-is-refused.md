# `publish` refused a `Date` with the full name of the month

- **Found by:** the model tester `skipped`.
- **Symptom:** `Tue, 06 January 2015` was refused as older than the published `Date`, although apt accepts it.
- **Cause:** It counted as malformed, which had [just become a refusal](calendar-undated-suite-is-ignored-silently.md).
- **Fix:** The parser accepts full names, and `Sept`, which the model tester `download` found.
- **Test:** `e2e/scenarios/publish/full-month-name-is-accepted.py`, also with `--sept`.
