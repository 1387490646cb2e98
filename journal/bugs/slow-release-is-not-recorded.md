# A generation that was served after a later one was unprotected

- **Found by:** the model tester `core2`.
- **Symptom:** `clean` deleted a complete package that the client's lists name.
- **Cause:** Only a generation above the last served one was recorded.
- **Fix:** Each served generation is inserted into the history.
- **Cost:** None.
- **Test:** `concurrently-served-generation-is-protected.py`
