# The late-delta loop signed what `publish` had refused

- **Found by:** the model tester `delta`.
- **Symptom:** After a refused publish or a dry run, a restored origin signed a generation of late deltas with numbers that the archive showed to be in use.
- **Cause:** Any publish attempt enabled the loop, and the loop did not read the archive's state.
- **Fix:** Only an acknowledged publish enables it. Every head gets its numbers from `reserveNumbers`, which makes the checks.
- **Test:** `e2e/scenarios/delta/late-generation-uses-new-numbers.py`, `delta-dry-run-signs-generation.py`
