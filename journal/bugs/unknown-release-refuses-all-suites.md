# One request for `/InRelease` in an outage blocked all indexes for 10 minutes

- **Found by:** the model tester `core2`.
- **Symptom:** Every mutable path got 503.
- **Cause:** The refusal was recorded for the directory `.`, which contains every suite.
- **Fix:** Only a suite of the current generation is recorded.
- **Cost:** None.
- **Test:** `refused-unknown-release-does-not-block-indexes.py`
