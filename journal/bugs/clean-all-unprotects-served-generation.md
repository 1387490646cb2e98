# `clean --all` ended the protection of the generation last served

- **Found by:** the model tester `history`.
- **Symptom:** A later `clean` or eviction deleted packages that apt's lists name.
- **Cause:** That generation left the history, and only higher ones are recorded.
- **Fix:** It stays in the history.
- **Cost:** None.
- **Test:** `clean-all-keeps-served-generation-protected.py`
