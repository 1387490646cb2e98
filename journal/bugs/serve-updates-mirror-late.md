# A new `--upstream` became the mirror only with a publish, and lost the rate

- **Found by:** the model tester `operator2`.
- **Symptom:** `join` failed during the first download after a corrected URL. The mirror's rate limit was dropped.
- **Cause:** Only a publish changed the roster, and without `MirrorRates`.
- **Fix:** The start changes it, with the rate.
- **Cost:** A misspelled new URL replaces the mirror at once, until it is corrected.
- **Test:** `serve/join-works-after-corrected-upstream.py` and `serve/new-upstream-keeps-mirror-rate.py`.
